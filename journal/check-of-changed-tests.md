# A check of the tests that changed since 8392d80

A model that wrote none of these changes read every removed line of the tests, scenarios, oracles, fuzz targets and conformance vectors, and compared the
lists of test names. It left out its own changes, to rule 23, the history checkers and [the harness's crashes](bugs/bug-harness-crash-races-rejoin.md). [An earlier check](bugs/bug-loosened-fault-tests.md) covers the changes before that commit. Edits that only follow a renamed function or a
new format version are left out.

## Weaker, and now restored

| Test | What was lost |
|---|---|
| `permit_is_good_for_one_passage` | After a withdrawal it checked the permit, but no longer the train's next reply. It checks both. |

## Changed, and as strict

| Test | Change | Why it is as strict |
|---|---|---|
| `invalid_arguments_are_refused_before_connecting` (`d9f7892`) | 5 cases need the current layout, and so a session. | `invalid_areas_are_refused_and_send_no_command` has all 5, and checks that nothing took effect. |
| `a_stop_goes_out_despite_a_damaged_file_of_changes` (`d9f7892`) | It expects a complete stop instead of `INCOMPLETE`. | It demands more. |
| Conformance coverage (`d9f7892`) | `PartlyImposed` is not required. | No implementation gives it. Execution's tests assert it. |
| `earlier_client_still_retakes_session` (`3f1420a`) | A lifetime of 600 s | A permission that lapsed would hide a shared block, so the longer one shows more. |
| `full_restriction_blocks_split` (`881f320`) | No longer an expected failure | The script is unchanged. |
| The oracle's end of a disk's damage (`4c53e58`) | It ends when the log's base reaches the floor. | That is no later than before, so a seed may damage the next disk as early. The 16 ms tick and the deadline of a restarted replica are restored. |
| `a_wiped_replica_crosses_changes_*`, `two_disks_that_are_lost_within_a_window_*` | Waits became assertions again. | They demand more. |
| `a_zeroed_sector_before_the_last_write_is_corruption` | Unwritten sectors have another fill byte. | `overwritten_sectors_*` zeroes each of those sectors, and more. |
| `late_proposals_are_tolerated` and 3 more in `harness/tests/byzantine.rs` | A fault lasts until it has had its effect. | It is never shorter, and the assertions are the same. |
| `saved_grants_and_closures_survive_4_lost_disks_*` | It accepts data loss, since one of its 3 survivors is damaged. | It also asserts the refusal, that no loss is reported, and the same grants. |
| `encoding_is_stable` | It fixes the bytes of version 2. | It derives those of version 3 from them. |
| `overload_serves_every_sensor_within_4_reports`, `shared_reports_*`, `resent_input_*` | They follow the pool's new rules. | 2 reports instead of 4; exact counts for each turn; both sides of the new boundary. |
| The signing oracle and the restart model | A rejoin takes `MAX_OPEN_TICKS` (32) instead of 128 ticks. | The checks for a second signature do not use that constant, and the model has one more fault and defect. |
| The tests of a recovery at the quota | They asserted a single stop order and a refusal. | They require 2 stop orders in 5 states, and room for another. |
| `a_track_that_begins_elsewhere_keeps_no_block` | An extended track without a geometry keeps no block. | Its source is ambiguous, so that is the safe result. The other cases stay, and more are added. |
| `faulty_fifth_voter_does_not_halt_the_first_start_*` | No longer an expected failure | It allows 2 s instead of 10 s. |
| `console_hides_partly_imposed`, `test_session_mismatch_causes_a_new_open`, `SensorModel` | They expect the corrected results. | Each accepts fewer outcomes. |
| `pause_of_a_replica_does_not_delay_the_next_copy`, the fixture `split_block` | A mock answers every ping, and a boundary lies on its block. | No assertion changed. |
| `long_waits_do_not_lengthen_an_exclusion` | 6,940 ms instead of 6,000 | Unanswered inputs now count. |

## Weaker, and not restored

- `every_implementation_replays_the_answers_that_the_train_received` queries by height if a query by time is refused. It does so only if the log proves a stall or a
  disputed time, for which that refusal is now the documented answer.
- `backlog_drains_requests_first_*` and `requests_keep_the_deadline_while_the_links_are_overloaded`, as [recorded](bugs/bug-loosened-fault-tests.md).
- A critical `VumaraReplicaEquivocated` needs 3 replicas in `deploy/alerts_test.yml`, because the alert has changed. The test covers the warning for fewer.

## Testers' scripts that no longer reach their trigger

| Script | Why | The project's test |
|---|---|---|
| Successive liars, old frames on new connections, a replaced master secret | They pass only because their forged frames have no seals. With seals they still pass, and fail against a client whose checks of seals are disabled. | `seals.rs`, `chain.rs`, `test_seals.py` |
| Three replaced keys | The same, but with seals it fails. | The expected failure in `tests/cases` has seals. |
| A command that executes twice after `replace_keys` | The command now waits for a probe, whose answer the script holds. With a fresh height it passes. | `DispatcherModel` |
| A revoked permission that `replace_keys` restores | Rule 23 keeps the second train from the block. Without that train it passes, and fails at 8392d80. | `TrainModel` |

## A second check, of six replacements

Another model, which wrote none of them, read these diffs. It did not run the tests.

| Change | Verdict |
|---|---|
| `after_voting` in the 3 disk tests and `a_wiped_replica_recovers_among_liars_*` (`c84c561`) | As strict on the outcome: a replica that never rejoins still fails them. **Weaker on time:** real processes had about 6 s to rejoin, and now have 120 s more. `two_disks_that_are_lost_within_a_window_*` and `catch_up_among_liars` assert 1 s, but only in the simulator. |
| `after_voting` in `repaired_flooders_complete_every_quorum` (`c84c561`) | **Weaker.** The repaired replicas had 1.9 s until every quorum needed them. Now the crash waits for them, so the test misses a flooder that votes late, or only while the other 5 run. `forged_future_statements_do_not_outlast_their_flood` has no restart, and `repaired_liars_resume_when_two_others_stop` no flood. |
| The recovery at the quota (`f45a8f4`) | Stricter: exact owners and quotas in 5 states, and a further stop by each owner. |
| The fixture `split_block` (`44d9b2d`) | As strict. No assertion changed. |
| `reimport.rs` (`4907580`, `0228976`) | Stricter on blocks that must retire, and the expected failure remains for layouts without an origin. Weaker on blocks that stay: an extended track without `geo` keeps none, and without an origin no test requires that an extended track keeps its blocks. Retiring too many is safe. |
| `pause_of_a_replica_does_not_delay_the_next_copy` (`ee5c171`) | As strict. The assertions are the same. |
| `test_session_mismatch_causes_a_new_open`, `SensorModel` (`31a4599`) | Stricter, except for a device's very first session, which no other process can precede. `test_clear_from_before_the_earliest_session_is_fresh` covers that. |

As that check proposed, `repaired_liars_resume_when_two_others_stop` now has the same flood, and stops two others 0 and 100 ms after the restart. It passes.

A third model read these changes that it had not written:

- **`waits_that_time_out_delay_*`** (`92ea799`) need 3 timeouts instead of 1, as the client now does. They still require the delay of one interval.
- **The tester's script for [a proven change](bugs/bug-recover-ignores-proven-changes.md)** recovers from 2 intact disks, which is now refused anyway. Its adapted copy requires
  a refusal that names the change, and its control passes `--accept-data-loss`. The controls for a truncated audit log and a damaged `changes.bin` need that option for the same reason, and hold with it.
- **The simulator's `recovery` check** (`c73dca1`) is stricter: it takes keys only from the recovering disks, and still compares every certified answer.
- **The closure tests** (`5e84e88`) report only after the observer's first frame, and **the manual's change** (`9405b70`) uses the test's train index. No assertion changed.

Two model testers read these changes, which they had not written:

| Test | Verdict |
|---|---|
| `TrainModel`, `DispatcherModel` (`de6f677`) | As strict. The first has the new rule for opens, and the second now answers probes. Its old and new versions catch the same 4 of 6 mutants. |
| `warm_up_counts_from_a_late_first_answer` (`75fb951`) | As strict: both boundaries are still exact. |
| The warm-up in `test_changes.py` (`d4e1f9e`) | The same tolerance of 500 ms, around the longer warm-up |
| `idle_dispatcher_probes_before_*` (`43a7cc2`) | As strict, and it shows the resend. |
| `resent_input_gets_its_original_answer_*` (`0ecf716`) | The same assertions, but narrower: it no longer executes one failed open twice. |
| The tests of recovery, audit queries, the archive and changes (`b18d5fb` to `e4825d6`) | As strict. The edits extract functions, or add fields and arguments. |

Four more model testers read the changes from `01c0a8f` to `3c27f0f`, which they had not written. They did not run the tests.

| Test | Verdict |
|---|---|
| `lift_that_waits_for_a_stalled_probe_passes_no_later_fence` | It now checks only the header. It is as strict together with the new tests of execution and of the console. |
| `a_repeated_stop_completes_its_area_after_a_change` | It retried its `lift` after any failure. It now does so only after status 4. |
| `a_stop_covers_track_that_one_change_removed_and_another_restored`, `console_hides_partly_imposed` | The same assertions, with distinct identifiers, because rule 24 fences a reused one for 2 s |
| The Rust checker's rule 24 | Stricter on a missed fence. **Weaker** on a needless one: it accepts that for any command with a wait that names a reused identifier. |
| `command_from_before_the_upgrade_*`, `one_track_does_not_determine_*`, one case of `bad_frame_closes_only_its_own_connection` | They required the faulty behaviour. Their replacements require the corrected one. |
| `random_edits_retire_exactly_the_changed_blocks` | **Weaker:** its layouts without an origin now get one, because the fit is removed. |
| `names_with_invisible_characters_are_refused_unless_stored` | **Weaker:** loading JSON no longer refuses them. New tests require the refusal from `init`, `dev`, `layout check` and `change prepare`. |
| Two former expected failures, and the tests of recovery and audit | As strict or stricter |

## The changes for 0.4.0

A model that wrote none of them read every removed line of the tests, checkers, oracles and scenarios since `a9d97a82`, the bodies of the new tests, and
the earlier changes since `b7aab04` that are named below. It ran only the tests that it restored, and no mutants.

| Weaker, and now restored | What was lost |
|---|---|
| `change/src/restrictions/tests.rs` | Its code still replays released batches in `vumara-migration`, where no test had its limits or its inheritance. `inheritance_tests.rs` has 16 of the old tests. The other 5 have successors beside it and in `layout/tests/successions.rs`. |
| `run_overload` | A report had to wait 1 s instead of 1.5 s to show the overload. The processors' overload no longer ran with sensors that ignore receipts. |
| `load_near_the_capacity_*`, `resumed_replica_abstains_*` | Seed 0, and phases 0 to 3, which include the only slow one |
| `notification_load` | It allowed 2 observations per notification also without a liar. |
| `gateway.rs`, `probes.rs` | 7 resends of a request in 2 s, and any limit on the copies of an idle probe |
| `status` of a network | No test expected `live` after `idle` was added. |
| `refuse_next_keys`, `a_start_during_an_interrupted_*`, `quick_subset_with_areas_passes` | The refusal of generation 1; the reason why the replica does not start; `MovementInEndedEpoch` |

Weaker, and not restored:

- `resumed_replica_abstains_*` allows 300 ms instead of 200. Phases 0 and 1 take 260 and 204 ms.
- `seed_with_a_late_report_after_an_outage_*` passed for a while, and is an expected failure again: [nothing was fixed](deadline-tail.md#a-late-report-after-an-outage).
- The old near-capacity workload, which ignores receipts, is still an expected failure.
- `gateway.rs` allows 2 copies a second of an ignored report instead of 0.6, as receipts intend. Its short stall lasts 200 ms, because with 320 ms its precondition fails: the stalled replica gets inputs.
- `catch_up` waits a checkpoint interval and 1 s, up to 9 s instead of 3 s, if a replica has diverged. That replica needs it, but the others get it too.
- The crossing tests have a timeout for each move instead of the whole run.
- No quick seed has the effect `MissingProgram`. `cli/tests/upgrade.rs` covers it on processes.

| As strict, or the old expectation is wrong now | Why |
|---|---|
| Stop orders of `authority-tables`, the restart in `dev.rs`, three dashboard tests | The same or stricter assertions |
| The bytes of snapshots of versions 1 and 2 | The test moved unchanged to `vumara-migration`, and `encoding_is_stable` keeps its root. |
| Opens with a later generation, in execution, both checkers and `recovery_loses_key_generations.py` | The protocol now admits them. Skipped generations and the last one are refused. |
| `grant_that_a_disaster_recovery_loses_*`, `test_command_from_before_a_recovery_*` | `kept_grant_that_the_genesis_lacks_*` and `test_running_client_follows_two_recoveries_*` |
| Installation of recovered keys | A replaced or foreign master secret is renewed instead of refused, and the test requires that it is not installed. |
| 5 listings of a request, the load's interval, 13 repetitions and 13 occupations, fences of added blocks | Exact or equal counts for the new rules |
| The area oracle's stops | It exempts only blocks behind the front, as the protocol does. |

No new test is unable to fail, but two pass without checking: `found_routes_cross_the_borders_of_cologne` without its layout file, and `root_leaves_files_*` unless it runs as root.

A second model that did not write them read the removed lines since `b7aab04` in `cli/tests/{configuration,dispatch,dispatch_changes,released_rules}.rs` and
`client/tests/{chain,connections}.rs`. All follow intended changes and are as strict, except that `unanswered_input_is_resent_unchanged_every_250_ms` allows the second copy ±20 ms instead of ±10.

## Changes against races

[The causes](flaky-tests.md) are listed separately.

| Test | Change | Strictness |
|---|---|---|
| Every user of `LocalCluster::start_replicas` | The first start of an epoch also waits for a stable checkpoint. | The assertions are unchanged. These tests no longer kill or recover a cluster before its first checkpoint, which they did only by chance. |
| `stale_backup_never_rejoins.py` | It waits for a certified reply instead of 1 s. | Equal |
| `LocalCluster::create`, the crossing and adoption tests, `degraded_working.rs` | `confirmation_window_ms` is 1 h instead of 60 s. | None of them tests the window. `the_first_confirm_prints_less_than_the_full_window` keeps 60 s. |
| `power_loss_of_one_area_spares_*` | The run continues after its 10 s until a train has crossed a border, for at most 120 s. | The assertions, the faults and the load are unchanged. |
| `console_and_audit_continue_*` | **Changed assertions:** the journey from the stop's time may show a grant if it marks its time as disputed, and may read the old epoch if it warns of uncertain times. | Equal unless the output states a dispute. It does not check that the dispute is justified, which `observer/tests/observer/labels.rs` does. |
| `the_upgraded_cluster_keeps_its_state_*` | It does not wait for replica 3, whose key the pending change replaces, to be ready. | **Weaker** by that readiness, which lasted only until the replica exited. |
| `test_a_train_keeps_its_session_and_permission_through_an_upgrade` | It waits for the line in the log of replica 0. | Equal |
| `test_an_observer_follows_to_another_release_*`, `test_a_client_follows_changes_and_rotates_its_keys` | **Changed assertions:** a request after the changes is repeated, with the sensors' reports, until it is granted. | They no longer require the first request to succeed on reports from the test's start, which expire after 60 s. `test_a_train_keeps_its_session_*` still does. |
| Every user of `run_vumara` in `cli/tests/support` and `test_changes.py` | A console without `--timeout-s` waits 60 s or 120 s instead of 10 s. | The assertions are unchanged. The default was an incidental limit on speed, which the simulator tests in virtual time. |
| `run_final_checks` in `simulator/src/areas/schedule.rs` | After it restarts a train, the 6 s timeout of the last availability check begins at the end of that train's withholding (rule 23), instead of 2 s after the restart. | **Later** by that withholding. Seeds 4000700040, 4000700094 and 4000700182 failed although the service kept the rule. |
| Both tests of `harness/tests/machines.rs` | The measurement starts 28 s or 56 s after the processes instead of 15 s. | The assertions, the schedule and the load are unchanged. |
| Every user of Python's `LocalCluster`, and `one_area_recovers_while_*` | The first start waits until a tick has included each replica's set. | The assertions are unchanged. |
| `test_a_change_begins_control_*`, `test_a_network_shows_the_switch_*` | They wait until the report of a moving switch is answered, and until the audit log has the last command. | The assertions are unchanged. |
| The simulator's history check | Pauses and partitions of 1 s or more, plus 1 s, count as `restart_intervals`. | **Weaker:** a proposal need not outlast them (seed 6000030162). |

## Changes with switch control

A model that wrote none of them read every removed or changed line of the tests, checkers, oracles and scenarios since `04cd1097`, including the
[changes against races](#changes-against-races). That table's verdicts are correct. Edits that follow a new signature or field are left out.
It only read the changes, and seeded no defect. It restored none of the weaker ones.

| Test or check | Change | Verdict |
|---|---|---|
| `clamp_replaces_the_detection` | It no longer contradicts the clamp, which such a report now deletes. | Equal: `contradicted_clamp_is_deleted` has that step, a clamp against an earlier report, and the report's expiry. |
| The reference model and the monitor | They follow the changes of rules 31, 32 and 34. | Equal to the specification |
| `layout/tests/change.rs` | Removing a switch retires its block, instead of restoring the earlier digest. | Stricter: it still checks that digest, and that such a change is refused. |
| `unreachable_area_delays_no_other_*` | It expects `NOT SENT` instead of `NOT REACHED`. | Equal |
| `crossing/routes.rs`, Python's `device_model.py` | They also require the permitted distance, and that an open ends no stop. | Stricter |
| `.ci/run` | Two complementary filters divide the Rust tests. | Equal |
| The history checker's queue | A block that the request itself releases no longer proves that a ticket is not due. | It follows the order within a request. |
| The history checker's withholdings | An open that skips a session implies an earlier one. | Needed, as seed 5000020768 shows. It also allows a withholding from the last answer before a key rotation, where no open may have been lost. |
| Both checkers, in a controlled block | `is_stopped` needs no stop order, and `Unknown` may hide a `Clear`. | Rule 33 requires it, and the checks of proofs judge those replies instead. Other blocks are judged as before. |
| The second checker, under control | Serial numbers may have gaps, and a block that was ever clamped is exempt from the check of fairness. | **Weaker** than without control. The conformance tests still compare both exactly. |
| The simulator's last availability check | Its timeout grows by one longest switch movement per area. | Equal without switches |
| The simulator's seeds with switches | Six of seven run at ticks of 16 ms or more. | They cover shorter ticks less. The other seeds are unchanged. |
| The load generator's stuck sensors | None sticks in a controlled block. | Equal without control. So no scenario has a passage over such a block. |
| `controller-obeys-one-replica.patch` | `switch_command` must find it instead of `switch_movement`. | Equal: `executed-while-moving.patch` still tests the latter. |
| The simulator's history check | A stall of at least 1 s excuses an early end of a confirmation window. | **Weaker**, and needed, as seed 6000030162 shows. An early end is safe, and a late one is still checked. |
| `LoadConfig::expects_takeovers` | It cancels a derailment in a block whose controller has been unanswered for 1 s. | **Weaker** in `vumara dev`, which alone sets it. Elsewhere only a confirmed takeover cancels one. |
| The simulator's last check of a network's switches | It first runs for 2 s more, so that a restarted train has its replies. | Equal: that time precedes the check. |
| Three tests of a controller after a recovery, and both checkers | The tests lift the recovery's stop before a movement, and the checkers accept `Deferred` under it. | Equal under the changed rule 31. A movement under that stop is now a violation. |
| `test_stop_order_follows_a_train_across_the_border_*` | It waits for the release. | Equal: no block may be permitted meanwhile. |
| `seed_with_a_late_report_after_an_outage_keeps_the_deadline` | It passed at `04cd1097`, and is now an expected failure. | **Weaker.** The README lists the miss, which is not fixed. |

The author of none of them read the diffs of "Changes against races", and agrees with that list. The changes for a recovery's stop, and the last three rows of [flaky-tests](flaky-tests.md#causes), had no second reader.

## The changes for 0.5.0

Two model testers that wrote none of these changes read every changed or removed line of the tests, scenarios and seeds.

| Test | Change | Verdict |
|---|---|---|
| `simulator/tests/seeds.rs`, `seed_with_slow_execution_requests_one_observation_per_notification` | `should_panic` removed, and the comment still says that the cause is not traced | **Weaker.** The known bug has lost its only reproduction here, and no fix is named. Find another seed, or trace it. |
| `execution/tests/replica/{reconfiguration,time,takeover}.rs` | `V4` replaced by `V5` in each list of versions | As strict for the current rules. **Weaker for version 4:** V2 and V3 stay in these lists, but the frozen V4 has left them. `V4` has since been restored. |
| `conformance/tests/switch_monitor.rs`, `old_proof_does_not_stop_a_train_inside_its_block` | An expected failure on `!is_stopped` became assertions on the mask | **Weaker alone:** the reply still has `is_stopped`, which it does not assert, and a 0.4.0 client still stops. Since d13fc431, `client/tests/tunnels.rs` has such replies. |
| `recovery/src/tests/keys.rs`, `no_two_quorums_sign_different_manifests_of_one_epoch` | The second key signs later, so that the key records miss the epoch | As strict for the key files. |
| `tests/cases/lost_change_prolongs_permission.py` | Also rolls back the provisioning records | As strict. It keeps the short fence that the case needs. |
| `execution/tests/replica/time.rs`, `command_passes_a_fence_only_if…` | Never fenced became fenced exactly if `wait_s > 2` | As strict, for the new rule 24. |
| `checker/tests/test_switches.py`, "withheld block" | Starts from a proven block; the old start expects `Execute` | As strict, for the new rule 23. |
| `cli/tests/recover_running.rs` | Expects the refusal only after deleting `changes.bin` | As strict: the kept link is asserted, and `export-layout` is added. |
| `recovery/src/tests/manifest.rs` | The later epoch's survivor gets a manifest | As strict. Unsigned epochs are now refused. |
| `history/tests/checker/workload.rs` | `WithdrawOnSight` is drawn a third as often, beside 2 new commands | Equivalent. |
| `execution/tests/replica/failures.rs` | A critical input is `WithdrawYield` instead of `ShowBlock` | As strict, given that 1244015a exempts queries on purpose. |
| `python/tests/test_distance.py` | An offset beyond the block is no longer refused | Looser on purpose. It can only shorten the distance. |
| `client/tests/{rules,controller}.rs`, `python/tests/device_model.py` | No permission until a reversal is answered; no position while moving | Stricter. |
| `crossing/tests/crossing/scripts.rs`, `python/tests/test_network.py` | A restarted train's permission includes its stored rear | As strict. The model in `world.rs` stores each reply at once, so it cannot show a lost write. |
| `python/tests/test_network_dispatcher.py`, `cli/tests/crossing/dispatcher.rs` | Fewer holdings count as covered; a removal also stops the train elsewhere | Stricter. |
| `cli/tests/{recover,recover_running}.rs`, `client/tests/reports.rs` | A real position instead of all segments | As strict or stricter. |
| `cli/tests/crossing/changes.rs` | The count of stored links omits `.blocks` files | As strict. |
| Storage, observer, protocol, ledger, `upgrade.rs`, `released_version_3.rs` | Format numbers raised; the vector of version 4 is kept | As strict. |
| `monitor/tests.rs`, `cut_off_epoch.rs`, other client tests | New signatures or messages | Equivalent. |
| `history/tests/checker/random_histories.rs` | Two more seeds | Stricter. |

The second tester read the later changes. The bug that lost its seed now has `train_that_restarts_in_a_cut_off_epoch_releases_its_block_in_the_recovered_one`, and the backup's test fails once its log exceeds 16 MiB.

| File | Change | As strict? |
|---|---|---|
| `execution/tests/replica/reconfiguration.rs`, `time.rs` | 6 loops and 2 expectations also cover version 4; 2 fixture branches start at 4 | Stricter |
| `consensus/src/ledger/tests.rs` | Sets of version 5 instead of 4, and one more pair of versions | Yes. Batch requests and link signatures are no longer tested with version 4 sets, which share that code. |
| `observer/src/dashboard/trains/tests.rs` | One more case; the new field `restriction: None` | Stricter |
| `simulator/tests/schedules/agreement.rs` | The filter also drops the new `SetRepair` | Yes: it keeps the same fault |
| `simulator/tests/schedules/successive_liars.rs` | The filter also drops `Finalize` to B | Yes for the assertions. The fault is now stronger, since B could otherwise skip on 3 votes. |
| `scenarios/run_matrix.py` | `adaptive` gets 6 variants | Stricter: cases are added |
| `simulator/src/oracle/liveness.rs` (outside the pattern) | The deadline became a setting, 1 s by default | Equal for old seeds. The new seeds with unequal replicas accept 1 s + 12 (d + s), which exceeds the brief. |
| `simulator/tests/seeds.rs`, `schedules/recovery.rs` | Imports | Equal |
| `tests/dashboard/test_network_interface.py` | A fixture moved to a helper | Equal |
| `tests/dashboard/test_network_view.py` | The train reaches the border through two requests; "1 unknown" became an exact count of `train_count - 1` | Stricter, with a changed expectation. The train no longer registers with its front in the dead area (`W2 E0`), so that display is not covered here. |
| `tests/dashboard/test_switch_panels.py` | Sensor states became a field; a variable was renamed | Equal |
| `simulator/tests/seeds.rs`, `seed_with_a_restart_in_a_cut_off_epoch_strands_no_block` | `should_panic` is removed. Its comment says that the bug is not fixed, and the seed no longer reaches it. | **No.** It now passes without testing what its name says, and no longer shows the open bug. |
| `simulator/tests/seeds.rs`, others | Another `should_panic` is removed after a fix. The area subset has 3 more seeds, chosen to keep one effect covered. | Stricter |
| `cli/tests/backup_updates.rs` | One timeout for all segments became one per growth of the log | Looser in time only. A log that grows without a new segment now hangs the test instead of failing it. |
| `client/tests/notifications.rs`, `python/tests/test_notifications.py` | "A refused request is not repeated" now holds only without a permission | Narrower, by an intended change. A new test covers the other case. |
| `recovery/src/tests/fences.rs` | An error need only contain "to 210000", not "from 130000 to 210000". The recoveries now pass `true` instead of `false` as their last argument. Two cases are added. | Slightly looser message check, otherwise stricter |
| `recovery/src/tests/owners.rs` | Collection must now fail on an unreadable link, instead of omitting it | Yes, with a changed expectation |
| `cli/tests/provisioning.rs` | The fence is recorded per change; a refusal is added; the recovery is signed with 2 keys | Stricter |
| `cli/tests/crossing/coverage.rs` | One more block and one more warning | Stricter |
| `client/tests/replaced_keys.rs`, `execution/tests/replica/takeover.rs`, `history/tests/checker/workload.rs`, `python/tests/test_key_rotation.py` | The continuation moved from a flag to the nonce. Two checks that the first open has no flag are removed. | Yes for the second open. Nothing here checks that the first open states no continuation. |
| `python/tests/test_crossing.py`, `crossing/tests/crossing/world.rs` | An empty `Enter` became `Release` or `Deregister`, with exact values | Stricter |
| `cli/tests/crossing/{network,stops}.rs`, `crossing/tests/crossing/scripts.rs` | Helpers and visibility | Equal |
| `simulator/tests/seeds.rs`, `quick_subset_with_exhaustion_passes` | Offsets 0 to 7 are replaced by 8 to 15, since 14 reaches the log limit | The same count and assertion. I did not run the 8 dropped seeds. |

A third model read the repairs that followed the first full run of the checks. After its reading, only the test that retires a block accepts `LayoutMismatch`, and the upgrade's test
also keeps all violations of certificates and order, and lists all of the new checker's.

| File | Change | As strict? |
|---|---|---|
| `checker/tests/test_previous_release.py` | The old checker counts only up to the upgrade height. The new one counts only above it. Exclusion violations and messages without `height=` always count. | **No.** Each height now has one checker, not two. The filter also drops order, durability, certificate and other violations, not just those of rule 24. Both checkers list at most 20 violations per promise, and the filter runs on that list. So 20 ignored violations before the upgrade can hide a real one after it. The test does not check for a full list. |
| `crates/cli/tests/crossing/network.rs` | The sensor thread ignores every `LayoutMismatch`. It used to panic. | **No.** This covers all sensors in all tests with this fixture, even with no retired block. A wrong refusal of a live sensor now shows only if a later assertion needs that sensor. Other errors still panic. |
| `tests/cases/stalled_console_lifts_later_restriction.py` | It sleeps 5 s after it imposes the first two stops. | **No, on purpose (rule 24).** It no longer requires a stalled lift to remove a stop imposed just before the call. The sleep also applies to the 0 s stall and to `--control`. So a wrong refusal of a fresh stop after a short wait now passes. The check that the later stop survives is unchanged. |
| `crates/cli/tests/cut_off_epoch.rs` | The lift names `--serial 1.0`. | **Yes for its assertions.** Exit codes 4 and 0 remain, and the serial is now checked. It no longer covers a lift without a serial while replicas start. Rule 24 allows that refusal. |
| `crates/harness/src/run/operator/recovery.rs`, `commands.rs` | The harness waits for the hold's serial and lifts with it. | **Yes for its assertions.** Two dispatchers are still required. The lift without a serial is no longer covered here. The query now waits for the replicas' start, so the lift no longer meets that wait. |
| `python/tests/test_recovery.py`, `tests/cases/recovery_support.py` | They query the stop's serial and lift with it. | **Yes for their assertions.** Exit codes 4 and 0 remain. They lose the lift without a serial as a new epoch's first command. `docs/operations.md:152` still gives operators that form, which rule 24 can refuse if it waits for the start. `crates/cli/tests/recover.rs:578` still runs it, but after the cluster has answered. |
| `python/tests/test_polling.py` | The mock connection gains `seal_name = None`. | **Yes.** The client now reads that attribute. No assertion changed. |
| `crates/cli/tests/backup_updates.rs` | A helper also asserts that the segments total less than 16 MiB. | **Yes, stricter.** |
| `crates/cli/src/change/restrictions.rs` | The existing test uses a shared `describe_stop` helper. | **Yes.** Its data and assertions are the same. **The product's behaviour does not change:** every edit is inside `#[cfg(test)] mod tests`. The added `should_panic` test records an open bug: the scan can omit a stop imposed during its last pass. |
| `crates/cli/src/change/network.rs`, `crates/crossing/tests/crossing/main.rs` | Each declares a new test module. | **Yes.** No product code changed. |
| `crates/client/tests/epochs.rs`, `crates/simulator/tests/seeds.rs` | Imports and one comment changed. The rest is new tests. | **Yes.** No existing assertion changed. |
| `.config/nextest.toml` | The new `two_areas_that_confirm` test reserves 6 threads. | **Yes.** It adds no skip or retry, and changes no timeout. |

## With the work on speed

Two model testers read these changes. They did not read the re-pinned expected failures of the simulator, nor the test that waits for an upgrade's log line.

| Test | Change | As strict? |
|---|---|---|
| `schedules/notifications.rs`, handover and stop | The train's period restarts before each measured grant. | **No.** A periodic request that supersedes a repetition adds a fourth round, and no test covers that now. |
| The same file, tunnel | It runs 113 ms instead of 100 before the tunnel. | **No,** by 13 ms |
| `schedules/recovery.rs`, `sets_that_one_outage…` | Its liars no longer lie about the interval, which is set to 8 ms. | **No.** With that lie the ticks now wait out the outage, so the test's premise failed. Its limits are unchanged. |
| `schedules/pacing.rs` | The limit on the interval rose from 11 to 19 ms, and was restored. | Yes |
| `authority/src/monitor/tests.rs` | The bound on a map's size is gone with the map, which is now a fixed array. | Yes, by its author's account |
| `recovery/src/tests/limits.rs` | An expected failure is replaced by a test that replicas refuse an unrecorded raise. | **No.** A raise that replicas of 0.4.0 have applied is still unrecorded, and has no test. |
| Two areas that add the same track; the scan of restrictions | They count unstopped copies, and accept a missed restriction that replicas then refuse. | They follow the new designs. |
| `python/tests/test_adoption.py` | One area need no longer disconnect, since all areas' epochs are now checked. | Narrower |
| The history checker's confirmation window | Both bounds are 6 s earlier. | Looser below, stricter above |

## With the fixes of stuck trains, deadlines and tools

A model tester read the changes from 14b13a7b to 6f6f7167, and ran none. Tests that only gain assertions, or follow a signature, are omitted.

| Test | Change | As strict? |
|---|---|---|
| Both history checkers: `Due` behind a holder | Rust also accepts it if the ticket lacked the block, was unanswered or may have been widened; Python needs only a ticket for the first refused block | **Looser**, since rule 25 changed. Looser than the rule: for a block that the ticket lacks, neither checks that the request was a `Claim` or `Wait`. |
| Both history checkers: recall without a yield order | Accepted if a switch of the block may lie wrong | **Looser**, by rule 32. Each has a seeded violation. |
| Simulator oracle of repetitions; `device_model.py` | A new connection to a correct replica, or a new session, justifies one repetition, or two if the first is sent at that instant | **Looser**, by design. Stricter on its lifetime. |
| `test_earlier_request_precedes_a_faster_poller` | Train 1's repetitions are patched out | **Weaker**: it no longer runs the unchanged client. The assertions are equal. In no author's list. |
| `test_train_waits_before_a_dead_area_and_leaves_another_one` | One more `wait_for_answers` before the next request | **Slightly weaker**: that request no longer overlaps unanswered ones. In no author's list. |
| `test_orders_reach_an_area_after_its_recovery` | The idle console's lift was `UNKNOWN`, and is now `AWAITING_CONFIRMATION` or `REFUSED` | **Slightly weaker**: two results instead of one. The old one was the bug. |
| `permission_model.py` | Permits a reversed block under the rear, and an unproven one within its lifetime | Follows the new specification, and still compares exactly |
| Harness `run_scenario`, `run_machines` | Run with `--keep`; 2 tests check the clean-up | **Weaker** on clean-up: no longer after each fault scenario |
| `seeds.rs`: 4 expected failures | Now 3, over 9 seeds and 40 variants | **Weaker** as a marker: one miss satisfies each, so a fixed seed goes unnoticed |
| `lifts_without_a_serial_keep_the_deadline_*` (expected failure) | Unchanged in the end; a new test needs 1 s from a near console | Stricter. The new test has seeds 0 to 7, while an intermediate commit expected a miss among 0 to 11. |
| `upgrade_keeps_the_deadline_if_a_snapshot_takes_300_ms` | Must pass; 500 ms is the expected failure. The model no longer waits for the converted snapshot. | Stricter. The model matches the server, but also omits the conversion's syncs beyond one write. |
| `new_sessions_after_a_partition_*`, `cluster_that_starts_on_links_of_12_mbit_*`, `train_reverses_out_of_a_dead_area`, `predicate_shows_an_overrun_*` | No longer expected failures | Stricter |
| `check_overrun_into_added_block` | The train starts one block earlier | Yes |
| `resumed_replica_abstains_from_few_ticks_*` | 32 runs instead of 8; keeps 300 ms, adds 825 ms from the start | Stricter |
| Simulator `load.rs`, `attacks.rs`, `notifications.rs` | 40 seeds for 8, 16 for 1, one more long overload; the alarm at one instant; no reset of the request period | Stricter |
| Simulator `catch_up`, rejoin and network checks | Only a diverged replica gets over 3 s; a rejoin within 2 s; histories and waits in networks | Stricter |
| `checkpoints_continue_while_batch_time_stands_still`, and the test of input counts | Stopped time gives earlier checkpoints; the old values are kept for slow time | Yes |
| Crossing `traffic.rs` | 3 own blocks; 150 s for 240 s; every wait without dead areas; 11 seeds for an expected failure | Stricter |
| `test_crossing.py` | Expects `Wait` for queued tickets and other marks; the fence tests (also Rust's) need no request | Yes: exact values of the new policy |
| Conformance model and 3 switch vectors | Expect the recall of a misaligned block; widened tickets | Yes |
| `unclamped_switch_in_a_held_block_is_commanded` (expected failure) | Replaced by the vector `misaligned_block_is_recalled_and_then_commanded` | Yes |
| `unanswered_repetition_is_not_sent_again_in_a_new_session` | Now expects one repetition, with the old deadline | Yes, for the opposite behaviour |
| `test_notifications_of_successive_liars_do_not_add_up[True]` | Expects one repetition after the reconnection | Yes: the forged height must still not count |
| `old_and_added_trains_are_notified_after_a_change` | Also expects the change's notification | Stricter |
| `reports_that_a_short_stall_dropped_*` | 320 ms, 7 replicas, no later copy or reconnection | Stricter |
| Client mock (`tests/support`), `test_connection.py` helper | An ignored Hello keeps the connection; longer run for long handshakes | Yes |
| `rotation_continues_only_the_session_*`, `test_flow.py` share | More cases; random credits and both extremes | Stricter |
| `test_changed_topology.py` | A wrong difference raises | Stricter |
| `test_changes.py`, `test_releases.py` | Fresh reports and one request, instead of retries | Stricter |
| `client_with_older_files_follows_each_chain_*` | Its count skips `.session` files | Yes |
| `two_areas_can_use_only_one_copy_if_a_console_dies_*` | Must pass, with 0 usable copies | Stricter |
| `a_new_machine_with_the_clusters_program_installed_*` | The pinned program starts exactly twice, not once | Yes |
| `upgrade_import.rs` helper | Saves the converted snapshot itself | Yes for the record. The replica's own save is no longer part of these tests. |
| `switch_control.rs` refusals | Expects "the block has no switches" | Yes |
| `dispatch.rs` saved certificates | Verified as UTF-16 | Yes: other tests keep UTF-8 |
| `json_escapes_invisible_characters` | The test adds the escaping writer | Yes, with `terminal_text.rs` for the real streams |
| `details_and_borders_change_in_place_*` | The removal of switches keeps the border | Yes |
| CLI tests' confirmation window | The default 60 s instead of 1 h | Stricter |
| `test_real_operations.py`, `test_previous_release.py`, harness `assert_service` | No deadline instead of 1 h, or 1 s with `VUMARA_TEST_DEADLINES=1`; the exit code must match; renamed | Yes. CI asserts no deadline, as before. |
| `root_leaves_files_*`, 5 tests of third-party layouts | Ignored, and fail without their precondition; CI runs them or lists the skip | Yes in CI. A plain `cargo nextest run` now omits them. |
| `test_cases.py` | A failed set-up fails instead of skipping; 2 non-strict cases for 5 | Stricter |
| `consecutive_pauses_misdate_grant`, `longer_lifetime_prolongs_crossing`, `old_disk_votes_twice` | Repeat a set-up that lost its race, instead of a skip | Stricter |
| Load generator with `expects_takeovers` | Excuses a derailment only for the run's last second | Stricter |
| Adversary's forged upgrade | Skips the statement of the running program | Yes |
| `alerts_test.yml` | New train series, and 3 more clusters | Yes |
| Dashboard: 4 text patterns; the flag test | Other order; all 4 flags at every scale | Yes; stricter |
| Seeded defects `repetition-renews`, `two-notifications` | Rebased | Yes |
| Both history checkers: removed clamps, the order of serials, opens before a key rotation | Excuse less, with seeded violations | Stricter |
| `upgrade.rs` key replacement | A helper parses the printed key | Yes |

## The last fixes of 0.5.0

Model testers, who wrote none of the changes, read the tests that were changed after e5f7f9e1. These got looser. The others are as strict, or stricter.

| Test or check | What it no longer covers |
|---|---|
| Both history checkers | They accept any `SessionMismatch` 0 for an open with a continuation nonce, also for a valid continuation or a sensor. |
| The simulator's network trains | They now store their sessions, as real ones do. That was changed after seed 9000000001 had missed the deadline, and it hides the 5 s wait of a train without a stored session. |
| `check_overrun_into_added_block` | A permission for a predicate in the path's first block, which is a documented cost. It gained a reversal. |
| `attempts_to_40_unreachable_areas_leave_descriptors_to_the_application` | A train without a request. |
| Seed 8200000074, and `schedule/upgrades.rs` | An absent replica beside two isolated clients. The schedule had left a dispatcher only 2 replicas. |

Two fixes were reverted, and their tests are now expected failures: [a fenced console's first session](bugs/bug-fenced-console-opens-other-area.md), and [a retaken train's deregistration](bugs/bug-retaken-train-sends-old-deregistration.md).
A further tester found no wrong permission after the second revert, whose expected failures do not say which request must replace the deregistration.
