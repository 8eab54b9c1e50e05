# Fault tests were loosened after they failed

- **Found by:** A model's code review of the history.
- **Symptom:** Limits, workloads and schedules had changed in commits that followed failures, so CI passed without showing them.
- **Cause:** The tests were changed instead of the system.
- **Fix:** Each is restored. The system was not changed for it, so those that failed became expected failures. The three that fail in the table have since been fixed.
- **Cost:** Every seed draws another configuration, and the simulator's tests take longer.

| Change | Commit | Restored | Test |
|---|---|---|---|
| Margins between the faults of drawn schedules | `8696e63`, `a71920f` | For one machine. One run passed: seed 77002, 260 s, 400 trains, four sites, longest wait 705 ms. | `tests/test_drawn_schedules.py` |
| An overload of 4 s instead of 6 s | `e44df2d` | Passes. | `requests_keep_the_deadline_while_*` |
| No overload of the links | `e44df2d` | **Fails** at 1.5 MB/s: a report that is answered 3 to 4 s after the overload has waited 3.7 s. From 4 s on, waits are under 140 ms. | `reports_keep_the_deadline_3_s_after_an_overload_of_the_links` |
| 2 s of warm-up on slow syncs | `e44df2d` | Passes with 5 slow disks. **Fails** with one: 1,212 ms against 1,050 ms. | `slow_syncs_of_*_cost_4_syncs_from_their_onset` |
| No limit of 3 transfers | `f6ea3fd` | **Fails** with 7. | `slow_replica_transfers_at_most_one_snapshot_a_second` |
| Two assertions became waits | `f6ea3fd` | Pass. | `a_wiped_replica_crosses_changes_*`, `two_disks_that_are_lost_within_a_window_*` |
| No tick of 16 ms in the seeds | `4c53e58` | Passes. | `tests/seeds.rs` |
| A restarted replica counted for the deadline only once it voted | `4c53e58` | Passes: it counts once it answers. | The same |

## Not restored as they were

- **The links' original 3 MB/s** no longer overloads them: the longest wait is 318 ms, and the test fails on its precondition. The restored test
  differs only in its 1.5 MB/s. The passing test beside it allows 1 s more for the recovery.
- **The end of a disk's damage** in the oracle, also from `4c53e58`, stays. It ends when the log covers every open tick, and only then may a seed damage a third disk.
- **Two schedules left a slow execution in place** during the final check (`e44df2d`). Restored, they keep their limits on waits, and fail only `catch_up`,
  which presumes that the faults have ended. A replica that needs 50 ms for each batch of 2 ms cannot become current. Their successors end the fault first.
- **The benchmark's start-up timeout** (`0db79e0`) still grows with the load. It limits a measurement's set-up and asserts no promise. Whether 30 s suffices
  at 40x was not measured again.

## Two tests of the pool

`owners_with_uneven_budgets_list_the_same_shared_reports_in_a_period` had been deleted. It is restored, and passes.
`backlog_drains_requests_first_and_in_the_same_order_on_every_replica` no longer reverses the reports, and fails if it does: they now wait in order of arrival.
`backlog_in_reverse_order_*` requires the same requests in the first set, and the same reports after the same 4 sets.

## A second model's check

It compared the tests with the diffs of `e44df2d` and `f6ea3fd`.

- **As strict as the originals:** the overload of 6 s, the limit of 3 transfers, and 4 syncs plus 50 ms from the onset. Drawn schedules for one machine have no margins.
  The transfers and the one slow disk, which fail in the table, have since been fixed and pass.
- **Weaker:** `requests_keep_the_deadline_while_the_links_are_overloaded` has another workload and 1 s more. The original limit is in the test beside it.
- **Not in the table:** `e44df2d` also gave `transfer_leaves_a_snapshot_that_the_peers_lack` a tick of 750 µs, and replaced its count of exactly 1 transfer with a limit of 120 ms.
- **Not checked:** the changes of `4c53e58`, and the two assertions that had become waits.
