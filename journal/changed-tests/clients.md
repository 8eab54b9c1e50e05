# Changed tests of the clients

## Every block under a train needs an unlapsed permission

These asserted that a block behind the front is permitted on its last known state, or tested the files that held that state. [The bug](../bugs/bug-stop-misses-rear-in-silent-area.md) says why both are gone.
Each new form permits less than the old one.

| Test | Old form | New form or replacement |
|---|---|---|
| `crossing`: `stop_under_the_rear_ends_the_permission_after_the_link_is_lost` | Expected failure | Passes |
| `crossing`: `outages.rs`, a train beside a dead area | Its rear needs no answer. | `train_across_the_border_of_a_dead_area_brakes_after_its_lifetime` |
| `crossing`: `train_reverses_out_of_a_dead_area`; Python: `test_train_reverses_out_of_a_dead_area_with_the_line_speed_of_a_current_layout` | Permitted with a derived limit | `train_reverses_across_a_border_only_if_both_areas_answer`, `test_reversal_across_a_border_needs_the_answers_of_both_areas` |
| `crossing`: `scripts.rs`, `world.rs`; Python: `permission_model.py`, `test_crossing.py`, `test_network.py`; `cli`: `train_that_leaves_a_dead_area_keeps_running_and_releases_later` | A lapsed rear is permitted. | Nothing is permitted until the rear has left. |
| `cli`: `block_under_the_rear_keeps_its_stop_and_limit_through_a_restart_beside_a_dead_area` | Permitted from the file | `train_that_restarts_with_its_rear_in_a_dead_area_waits_for_that_area` |
| `client`: `block_under_the_rear_permits_nothing_after_a_takeover_that_a_probe_shows`, `block_under_the_rear_outlasts_new_keys_only_without_a_takeover`; the latter in Python too | A lapsed rear is permitted unless there was a takeover. | `block_under_the_rear_needs_an_unlapsed_permission` in both: it never is. |
| Python: `test_train_that_restarts_with_new_keys_leaves_a_dead_area` | Expected failure: it should be permitted. | Deleted. The wait is now required of every train. |
| Python: `test_stored_block_under_the_rear_permits_only_its_own_journey` | Waits in 2 of 3 cases | `test_new_process_waits_for_a_dead_area_under_its_rear`: in all 3 |
| `cli`: `registration_relies_on_no_stored_block`, `stored_block_permits_nothing_after_a_session_of_another_process` | | Only renamed |
| `client`: `stored_blocks_are_restored_unless_they_are_damaged_or_replaced`, `session_is_stored_only_after_the_blocks_of_another_store`; `cli`: `registration_is_sent_only_after_the_stored_blocks_are_invalid`; Python: `test_crash_at_any_time_leaves_no_usable_block_of_an_earlier_journey`, `test_damage_or_a_failed_write_leaves_no_stored_blocks` | The format and write order of `.blocks` | Deleted with that file |
| `load`: `only_an_area_behind_the_front_may_lapse`; the simulator's check of stops | Exempt the rear | Include it |

## Accounts come from the name service

`recovery`: `user_is_found_by_its_whole_name` tested the parser of `/etc/passwd`, and is deleted with it. The tests of `recover` as root still look up the owner of a directory.

## A restored cluster stops

| Test | Old form | New form or replacement |
|---|---|---|
| `cli`: `a_running_train_reopens_a_session_that_the_cluster_has_lost` | All 7 data directories are initialized again, and the train gets a session and `NotRegistered` in the same epoch. | That cluster must now stop. `a_train_stops_a_cluster_that_was_restored_from_old_copies_until_it_is_recovered` asserts the stop, and the same reply after the recovery. `client/tests/probes.rs` still tests a lost session. |
| `simulator`: `restoring_all_data_directories_from_copies_keeps_one_history` | Expected failure, listed as a known issue | The same schedule and result, listed under the assumptions, since only the stop is possible. `restored_cluster_stops_within_3_s_of_a_certificate_that_it_lacks` asserts that. |
| Python: `test_connection_subscribes_after_its_first_nonce`, `test_documented_frames` | `kinds` is 5. | It is 13, with the bit for a History. |

`no_trial_and_no_listener_outlives_its_owner` no longer expects an `oom_score_adj` of 1000 for its trial, which is a shell's `sleep`. The program now sets that itself, and `trial_offers_itself_to_the_out_of_memory_killer` checks it on the real one.

`test_a_train_keeps_its_session_and_permission_through_an_upgrade` renews its sensors' reports before its last request. They expire after 60 s, which the upgrade exceeded at a load of 230. Its assertions are the same.

**Relaxed:** `power_loss_without_syncs_is_a_violation` needed a violation in the history. The replicas can now stop for the fork before they contradict an answer, as in one run, so it also accepts that 3 of them have logged that stop.
