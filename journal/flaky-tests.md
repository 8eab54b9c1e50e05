# Tests that failed by chance

## Problem

`.ci/run` passed, and then failed on the same commit and machine. Three more tests had each failed once under load.

## Causes

| Test | Evidence | Cause | Fix |
|---|---|---|---|
| `a_sensor_that_has_adopted_*` | Its logs: ready at height 0, and killed 0.3 s later | A new replica is ready before the first batch, and `recover` refuses an epoch without one. Two more Rust tests and one case had the same race. | The first start of an epoch waits for a stable checkpoint. |
| Recoveries from 4 survivors, in Python and `one_area_recovers_while_*` | By reading | An answer needs only 5 replicas, so two survivors could still have empty logs. | The first start waits until each replica takes part. |
| `removal_stops_the_train_next_door_*` | The second dispatcher's reply had an expiry 31 s before its batch. With a window of 1 h it failed again at a load average of 400, with an expiry 14 s before its batch. | The first guess, an expired proposal, was wrong. So was the second, that a longer window helps. Both replies fit a command without a valid date, as one has whose session takes over 7 s to open, and which confirms nothing by design. The session's duration was not logged. All clusters were about 10 times slower for 100 s, until a test that syncs 7 copies of the program ended. The disk is an unlikely cause: 33 tests of recovery and backup passed while 20 GB were written and synced. | Only less load in CI. Every test with two consoles still needs answers within 7 s. |
| `power_loss_of_one_area_spares_*` | 6 runs on a busy machine had 1 to 6 border crossings, and it requires one. No log of the failure remained. | The run ended after a duration. | `until.border_crossing_count` |
| `console_and_audit_continue_*` | By reading. No log of the failure remained. | After a stall an observer disputes times, and a query by time then includes those batches. | The test accepts what is marked as disputed. |
| `test_an_observer_follows_to_another_release_*` | It failed after 95 s, at a load average of 200. | Its sensors reported once, and a report expires after 60 s. | It repeats the reports. |
| `an_upgraded_cluster_recovers_*` | On 2 cores that compilers shared, ordering stalled for 10 s. | The console's default `--timeout-s` of 10 | The tests' consoles wait for 60 s or more. |
| `shares_of_a_network_merge_*` | On 2 cores that compilers shared, start-up took 30 s. | The machines' common start was 15 s ahead. | 4 s for each replica |
| `replaced_key_files_authenticate_devices` | Its second `stop-train` was refused. | A retry loop reused the restriction's identifier. | A new one each time |
| `test_stop_order_follows_a_train_across_*` | A block was still held after `wait_for_answers`. | That call omits a release whose area takes over 1 s. | It waits for the release, and permits nothing meanwhile. |
| `stop_of_a_dead_area_applies_after_a_restart_*` | By reading. It timed out without a permission. | The area was killed when a dispatcher saw the release, perhaps before the train had the answer that ends its stored stop. | It waits for that answer. |
| `test_sensors_send_the_third_lowest_share_*` | 29 reports against a limit of 28, in virtual time | Each sensor starts with a random credit. | Evenly spread credits, and the same limits |

## Unchanged

Two tests reached their limits of 120 s once, at a load average of 400 on 32 cores. The harness had deleted its files, so a stall of the product is not ruled out.

- `test_recovery_follows_a_replaced_key_and_an_upgrade`: its upgrade takes over 2,048 ticks, so ticks of 58 ms instead of 4 ms would explain it. Another test of upgrades took 212 s instead of 34 s in that run.
- `trains_pass_moved_and_failed_switches_*`: no repair ended. A controller moves a switch only on an answer within 1 s, so slower answers would explain it. It then passed 12 times, in 9 to 11 s each.

In that run, `one_thread_serves_many_trains_*` and `opposing_trains_share_single_track_*` reached their limits of 60 s for a permission, which lasts 4 s there. Their cause was not traced.

## Load in CI

- Cluster tests get half of the cores, and the simulator's tests run beside them under `nice`. Before, they shared all cores equally, in addition to pytest's workers.
- The build's output is synced before the tests start, and has no line tables.
- `cargo test --no-run` writes no dep-info file for `vumara`, so a harness test that ran before any Python test built 43 crates again, and replaced the program under the other tests. CI now runs `cargo build` first.
- Pytest keeps only the directories of failed tests. The temporary files of 10 Rust threads and 4 Python workers peaked at 2.2 GB, sampled every 15 s.

## Not chosen

- **Temporary directories in memory** would remove disk stalls, but also direct I/O and real syncs from every test on processes.
- **A stable checkpoint after every start** passed, but makes restarts longer, during which queue tickets could expire.

`a_saved_audit_log_is_only_extended` failed once, because the update from an earlier copy of the log was accepted. By reading, that copy had only the first segment, which ends after one batch
and was already complete, so it was no shorter than the saved one. The test now copies the log after the second segment has begun.

## A log line before an upgrade

`test_a_train_keeps_its_session_and_permission_through_an_upgrade` timed out once at a load average of 300. Its logs showed that all 7 replicas had upgraded. Two had executed the next program before their
logging thread wrote the line for which the test waited. It now waits for a line of the next program.

## Two races at a process's end

- `creates_a_cluster_and_resumes_it_after_a_kill_on_other_ports` took a free port for proof that a killed replica had ended, and once found its data directory still locked. It now repeats the start while that is so.
- `test_upgrade_keeps_every_promise_and_the_audit_log` once found the excused replica at 0.4.0. Its log ended with the start of the new program: the harness of 0.4.0 takes a replica without a status for down, and had ended the run.
  In that case the test now starts the replica with the old program, and requires the new release to run. That was tried on the failed run's files. Neither change had a second reader.

## Verdicts on the unconfirmed causes

These ran on release builds at a load average of 150 to 360 on 32 cores. A failed test now [keeps and prints its logs](bugs/bug-loosened-process-tests.md).

| Test | Experiment | Verdict |
|---|---|---|
| `trains_pass_moved_and_failed_switches_*` | A like scenario without liars had 35 movements and 3 repairs in 25 s with a round trip of 400 ms to the devices, and none with 1,000 ms, although every report was answered. | Answers over 1 s suffice for the failure, by rule 31. Not changed. |
| `one_thread_serves_many_trains_*` | It passed in 5 s while its replicas ran for 50 ms of every 150, and timed out with 50 ms of every 550. | Slow replicas suffice. By reading, an area then counts as silent, which ends each attempt. `opposing_trains_share_single_track_*` needs the same attempts, and was not tried. |
| `removal_stops_the_train_next_door_*` | Pausing 3 replicas for 8.5 s during the second console's call gave an expiry 11 s before its batch. `keys_are_replaced_while_*` failed once with "the proposal was delayed", and its logs showed `no_quorum` and links going down, at a load average of 358. | The third guess holds: a call of over 7 s confirms nothing. That is safe, and the console says so. |
| Any two consoles just after the first start | A pause of 3 s between them ended the window in 1 of 4 runs, with a window of 60 s and of 1 h alike. | The window's length is irrelevant, so the tests have 60 s again. By reading, a replica whose first set follows the proposal counts as restarted. |
| `test_recovery_follows_a_replaced_key_and_an_upgrade` | It passed in 195 s, at a load average of about 270. | Not reproduced. Slow ticks remain the guess. |
| `console_and_audit_continue_*`, `power_loss_of_one_area_*`, `stop_of_a_dead_area_*`, `one_area_recovers_while_*`, `a_sensor_that_has_adopted_*`, `an_upgraded_cluster_recovers_*`, `shares_of_a_network_merge_*` | One run of each passed. | Not reproduced. `recover` still refuses an epoch without a batch. |
| The 19 failures of `a9d97a82`, and three single events of the harness | None: their names or texts are lost. | Unknown |

A first guess was that the default window itself loses proposals: 2 of 6 confirmations failed with 60 s, and none with 1 h. A second run, of both windows at once, had 1 failure in 20 with each.

`a_replica_that_sends_no_sets_has_no_effect_by_equivocating` failed once at a load average of 176, with one effect 3.5 s into its partition. It assumed that an isolated replica's 32 open ticks end within 2 s.
They are spread over 84 intervals, of up to 128 ms for a starved replica, and so can take 10.75 s. A first repair allowed 6 s, and a second reader showed on 3 overloaded cores that this is too short.
The second fault now begins after 12 s, with the same assertion.
