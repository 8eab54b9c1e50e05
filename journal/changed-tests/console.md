# Tests that changed with the dispatchers' tools

## Commands without a serial

The command line now [names the serial that it has shown](../serials.md#naming-what-the-sender-saw).

| Test | Old form | New form |
|---|---|---|
| `command_without_a_serial_directly_follows_that_of_another_client` | A Rust client lifted or reinstated what it had never had an answer about | Replaced by `command_without_a_serial_applies_only_to_what_the_console_has_shown`. The Python form stays. |
| `second_dispatcher_gets_the_serial_and_the_audit_log_follows_it` | The first passage had no serial | Both have one. |
| `stalled_console_lifts_later_restriction.py` | Its ordinary restriction aged for 5 s first | It does not. The stalled console has the shown serials. |
| `test_lift_without_serials_ends_at_most_one_order`, the stall in `test_lift_ends_only_the_restriction_that_its_sender_saw`, the lifts in `test_orders_reach_an_area_after_its_recovery` | A new network client lifted another's order by its identifier | **That is now refused,** with the serial, by which they lift it. `test_lift_ends_only_the_serials_that_its_dispatcher_has_imposed` replaces the first. |
| `running_programs_continue_after_3_replicas_are_replaced_at_other_addresses` | Two dispatchers with the old epoch's files lifted the recovery's stop unseen | Each queries it first. |
| `console_hides_partly_imposed.py` | Its clean-up lifted another console's stop unseen | It runs `list` first. |

## Orders for several areas, and the control room

| Test | Old form | New form |
|---|---|---|
| `lift_ends_no_other_order_with_its_identifier` | The same `stop-all --id 8` with each `--area` was two orders | That is now one order, so the two have different reasons. |
| `tag_depends_on_the_order_and_never_makes_a_reason_too_long` | A long reason lost its tag | It keeps it: `long_reason_keeps_its_tag` and `reason_keeps_its_text_and_areas` |
| `test_a_train_outside_the_live_areas_is_unknown_while_an_area_is_not_live`, `test_shows_a_dead_area_as_dead_and_keeps_the_other_live` | Identifiers that no area had seen counted as unknown trains | They do not. Their panels still say unknown. |
| `test_a_stop_in_several_areas_takes_one_row` | No warning for the stop that one area lacks | It has one, and comes first. |
| `test_a_network_shows_the_switch_beyond_a_border` | Compared whole link flags | Compares the switches' bits, since a link now also has one for a permission |
| `test_shows_the_queue_for_a_block` | Closed the block again before it read the panel | Afterwards, since the panel now names that closure at once |
| `serves_only_reads_under_allowed_host_names` | A train before a closed block waited for its running holder | It waits for the closure, which outlasts that holder. |
