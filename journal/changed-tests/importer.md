# Changed tests of the importers

They are in `crates/layout-import`, unless the row says otherwise.

| Test | Before | Now | Why |
|---|---|---|---|
| `an_unknown_value_gives_its_lowest_speed_and_a_warning` | No limit without a number; any warning about speed | 20 km/h; the warning about unknown values | An unknown speed is limited, and has a warning of its own. |
| `describe_turns`, for 3 tests in `tests/pbf.rs` | `?` if any warning names the junction | `?` if the warning about undetermined turns does | A crossing with 2 legs is now reported as a hazard. |
| `encode_junction`, `switches_line_speeds_and_curves_are_kept`, `a_segment_has_the_lowest_speed_of_its_direction` | Some track had no speed | It has a high one. The expected speeds are the same. | The limit of 20 km/h would hide the speeds under test. |
| `discarded_track_is_reported_unless_it_is_a_short_overrun` | The last warning has the text | One warning has it | Warnings about speeds follow it. |
| `osrd_networks_have_the_expected_counts_and_routes` | No warning | Exactly one, about speeds | One file lacks speeds, and the other has limits by category. |
| `osrd_networks_have_the_expected_counts_and_routes`, again | Default options | No merging, and exactly 3 warnings | The independent counts and the routes need every detector. `a_fouling_detector_is_removed_unless_that_costs_a_track_for_a_train` covers merging. |
| `cologne_is_imported_reproducibly` | Bounds of the length and the largest component with default options | The same bounds without merging. Reproducibility still has the defaults. | A merged block counts with its longest link only. |
| `found_routes_cross_the_borders_of_cologne`, in `crates/railway` | Over 200 border crossings | Over 200 without merging, and **over 150** with the defaults. All other assertions apply to both. | Merging moves the borders and routes. With 240 trains, limits of 0, 16, 64, 128 and 1,024 links gave 248, 272, 229, 187 and 200 crossings, and the earlier import 286. |
