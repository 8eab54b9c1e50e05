# The testers' leads about networks

| Lead | Verdict |
|---|---|
| An unproven switch in a held block cancels the ticket in the next area. | Confirmed and fixed. The ticket is paused instead: `stopped_block_pauses_the_ticket_in_the_next_area_and_keeps_its_position`. |
| An empty path ends a stop before its area has the release. | Fixed earlier: `stop_outlasts_a_deregistration_that_its_area_has_not_answered`. |
| A stored stop is ignored without the area's keys. | [Fixed earlier.](bugs/bug-rear-block-skipped.md) |
| A passage or yield order stays in another area. | [Fixed earlier.](bugs/bug-new-passage-keeps-passage-in-other-area.md) |
| A stale holding confines a train. | Fixed earlier, for [recoveries](bugs/bug-recovered-holding-counts-as-covered.md) and [kept blocks](bugs/bug-kept-block-counts-as-covered.md). Confirmed for [an earlier journey](bugs/bug-earlier-journey-counts-as-covered.md), and partly fixed. |
| `replace_keys` and unlisted keys skip the check for one train. | By reading, both now pass through that check in `open_session`. |
| `status` lacks descriptors in a large network. | By reading, it now raises its limit. |
| Two changes can move a border. | Each now [retires the block](bugs/bug-train-crosses-removed-border.md) at it. The track between can still be in both areas if `--neighbour-layout` misstates the neighbour. |
| A dead area with revoked keys bars extensions by its recall. | The recall counts only while the train holds a block there, whatever the cause of the silence. |

## Tests that failed or were changed

| Test | Verdict |
|---|---|
| `opposing_trains_share_single_track_across_a_border`, `one_thread_serves_many_trains_on_shared_connections` | Both need a stretch over two areas, and request at least once a second. In virtual time, answers of 1.5 s then gave [no permission at all](bugs/bug-slow-area-counts-as-dead.md), which is fixed. The failed run left no log to confirm it. |
| `removal_stops_the_train_next_door_and_names_who_must_remove_it_there` | The third guess holds. With a window of 1 h, pausing 3 replicas for 12 or 30 s while the second console starts gives an expired proposal, and 4 s does not. The README lists that. |
| The added wait in `stop_of_a_dead_area_applies_after_a_restart_until_the_area_certifies_its_end` | It is right. `stop_stays_stored_until_the_train_has_the_answer_to_its_release` reproduces the race. |
| The added wait in `test_stop_order_follows_a_train_across_the_border_and_through_a_restart` | It is right: a call must not wait for a release in a dead area, and cannot tell one from an area that has just become slow. The test still asserts the stop before that wait. |
