# The control room hid what a dispatcher looked for

A model tester found these in Chromium at 1280x720. The last three were recorded as limits. The tests are in `tests/dashboard`, and each failed before its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| On Cologne, 2 of 12 waiting trains showed their own state without scrolling. | It was the head of the chain, below all fields. | It comes first: 12 of 12. | `test_a_small_screen_shows_a_train_s_own_state_and_reason_first` |
| An alarm replaced a block's sensor state. | They shared one field. | The alarm has its own line. | `test_a_block_s_panel_shows_its_sensor_beside_its_alarm` |
| 3 restrictions were visible above an empty list of alarms. | A fixed height | They take that list's space while it is empty. | `test_restrictions_take_the_space_of_an_empty_list_of_alarms` |
| One `stop-train` filled the list. | A row per area | Equal stops share a row. | `test_a_stop_in_several_areas_takes_one_row` |
| "7 healthy" stood above rows of "not serving". | The count ignored device faults. | It counts the rows that serve. | `test_shows_device_ports_that_the_observer_cannot_reach` |
| Search missed "Köln Mülheim" and "h2 6". | Separators were compared exactly. | All separators are equal, and an exact name ranks first. | `test_search_ignores_the_kind_of_a_separator` |
| It missed "#5", and ranked spare train 204 above "IC 204". | A number meant only a train's index. | `#` finds restrictions, and a train that is not on the map follows those named with its number. | `test_search_takes_a_number_for_a_restriction_or_for_a_train_s_name` |
| It missed switches and borders. | The page had no switch names, and no block of a border. | Each opens its block. `/v1/layout` has the optional `switch_names`. | `test_search_finds_borders_and_switches`, `test_search_finds_a_switch_of_the_layout` |
| The down arrow stopped on each match's area. | It visited every link. | It visits each row's first. | `test_the_arrow_keys_stop_once_on_each_match` |
| A station's name took a train's click. | The overview drew names over trains. | A name takes the side with fewer trains, which are drawn over it and take their clicks. | `test_a_station_s_name_in_the_overview_hides_no_train` |
| In an outage, a chosen train showed "Nothing selected". | Only a response replaced that text. | The panel names the item at once, and the cause. | `test_a_selection_during_an_outage_names_its_item_and_the_cause` |
| An address without `scale` was ignored. | It needed all three values. | The default is the scale of a selected block. | `test_an_address_needs_no_scale` |
| A failed area's alarms and restrictions vanished. | The join omitted its last report. | They are listed as last known, uncounted, and never as in force. | `test_a_failed_area_s_alarms_and_restrictions_are_listed_as_last_known` |
| A train between two others had no flag. | No position was nearer to it by 2 pixels. | A second pass tries 48 positions that are nearer by any distance. One frame of Cologne has 48 flags instead of 43. | `test_a_flag_is_nearest_to_its_train_and_a_click_selects_what_is_on_top` |
| A replica with wrong results showed a green "ready" whenever requests paused. | Only a rising count of lost votes changed its state. | It shows "was outvoted" while that count is not 0. | `test_marks_lying_replicas_and_shows_the_true_state` |

## Cost

Indexing 600,000 names took 0.7 s on an overloaded machine, once per page load. "Was outvoted" outlasts a repair, as the count of lost votes does.
The switches of an area whose observer is of release 0.4.0 may not be searchable.

## Still open

- A train with close neighbours on all sides has no flag until the map is zoomed in: the second pass finds no free position that is nearest to it, and any other
  would read as a neighbour's flag. `test_a_train_with_close_neighbours_on_all_sides_has_a_flag` is expected to fail.
- A faulty replica that has lost no vote can claim to be ready. Signing its status would not help, since it has the key.
