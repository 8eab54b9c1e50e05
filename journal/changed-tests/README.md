# The tests that changed since 0.5.0

Each list is by the author of the changes. This page is a check by a model that wrote none of them. It read every removed or changed test line from 0053cc90 to 07aacd56, and ran doubtful simulator tests in their old form or with other seeds.

| List | Subject |
|---|---|
| [ordering](ordering.md) | The bounded ordering |
| [flow](flow.md) | The listing window and upgrades |
| [harness](harness.md) | The restored tests of the deadline |
| [clients](clients.md) | The permission under a train's rear, and restored clusters |
| [console](console.md) | Serials, orders and the control room |
| [replay](replay.md) | Format version 6 and revoked observers |
| [importer](importer.md) | Speeds and merged blocks |

## Findings

| Finding | Evidence | State |
|---|---|---|
| **K39 was removed, but only its test's seed passed.** | With seeds 0 to 7, `liars_that_abstain_keep_the_deadline_beside_an_eighth_of_a_core` waits over 2 s in 4, and up to 3.5 s. | K39 is listed again. The test runs all 8 seeds, as an expected failure. |
| **A fault test was deleted because it failed:** `lifts_without_a_serial_from_a_near_console_*`. Disclosed. | It passed at 0.5.0. Seed 1 waits 1,146 ms, and the other 11 up to 917 ms. | A regression, in K55. It is an expected failure, and a passing test allows one seed 1.2 s. |
| **The quick seeds with unequal replicas lost their limit on waits.** The list called the replacement complete. | It passed even if all 40 seeds missed the deadline, and a miss ends a seed's faults early. Two missed, with 1,093 and 1,202 ms. | At most 2 may miss it, by at most 500 ms. |
| **The simulator's upgrades became cheaper,** so 2 expected failures of K50 pass. Not in the list. | The record takes 3 syncs instead of a snapshot's time. That models an upgrade between equal formats, and not the one from 0.5.0. | The tests of 300 and 500 ms have the earlier cost again. Random seeds keep the lower one. |
| `resumed_replica_abstains_*` rose from 300 to 400 ms without need. Disclosed. | Its 32 runs take 201 to 229 ms. | Restored |
| Some expected failures also accepted a safety violation. | `check_variants` and `first_seeds_with_*` needed only one violation to be the deadline. `inputs_wait_at_most_200_ms_*` accepted any panic. | They reject any other violation. |
| `network_seed_9000000011_*` passes by its timing. | Variant 5 of 8 waits 1,300 ms. | K45 covers it. |

## Verdicts on the listed changes

**Loosened.** These limits rose because the tests failed with the new ordering. No known issue lists those under 1 s.

| Test | Old limit | New limit | Measured |
|---|---|---|---|
| `new_sessions_after_a_partition_*` | 1 s with the default settings | 1 s with `max_hop_ms = 60` | The default misses 1 s: a regression, in K45 |
| `withheld_sets_cost_*` | 80 ms | 130 ms | 109 ms |
| `slow_syncs_of_exactly_five_*`, with syncs of 20 ms | 90 and 130 ms | 170 and 210 ms | 142 and 150 ms |
| `repairs_follow_each_other_*` | 300 ms | 350 ms | 309 ms, by its author. The cause is not traced. |
| `liar_cannot_lengthen_ballot_timeouts_*` | 200 ms | 300 ms | 260 ms |
| `limited_disks_and_two_faulty_replicas_*` | 850 ms | 900 ms | 872 ms in one of 24 runs; otherwise up to 827 |
| `replica_fetches_withheld_sets_*` | 500 ms | 800 ms | 689 ms in one of 16 seeds; otherwise up to 176 |
| `burst_after_an_idle_period_*` | An interval under 11 ms | 16 ms | Not measured |
| The bound of `search` | Measured hops | 2 more syncs, or the configured hop without a fast phase | Not measured |

`found_routes_cross_the_borders_of_cologne` is also looser with the default options: 150 crossings instead of 200. It keeps 200 without merging.

`power_loss_without_syncs_is_a_violation` is looser for a valid reason: it also accepts that 3 replicas stop for the fork. It still shows that answers were lost, but such a run no longer shows that the checker finds the loss.

**Follow an intended change of behaviour.**

- ordering: the deleted tests of `late_bound` and of the wait for a starved echo, the ballots and echoes that are counted, and the 3 schedules with a new precondition.
- flow: the 2 unit tests of the window, and the unreadable upgrade record.
- clients: all. The tests of the rear permit less, the deleted ones tested a file that is gone, and the trial's memory score is now checked on the real program. Renewing the reports in `test_changes.py` changes no assertion.
- console and replay: all. The real 0.4.0 is no longer upgraded while it runs.
- importer: all others.

**As strict or stricter.** The tests at 150 and 300 ms, which keep their limits with 4 other seeds and all 6 attacks (at most 841 ms). The simulator's check of stops. The upgrade from the previous release, which runs 4 checkers.

## Changes that no list had

Besides those under the findings:

| Change | Verdict |
|---|---|
| `timeout_that_liars_extended_in_an_outage_*` requires a timeout under 50 ms afterwards, instead of a hop bound under 10 ms. | Another quantity; the limit on the wait is unchanged. |
| The history checker accepts a closure as not in force beside a passage, and rejects it as in force. | Follows the rule of version 6. |
| The simulator leaves a radio's silences out of a wait. | Applies only to the new tests with radios. |
| The log parser of `old_disk_votes_twice.py` skips a digest only after the tag of a set. | Follows the format, since a pending entry has none. |
| Tests of the current rules run version 6 instead of 5. Those with a list of versions keep 5. | Follows the format. |
| Renamed types, fields and versions; one more slow test in `.config/nextest.toml`; throttles that scenarios had only as comments | Harmless |

## Restored tests

The forms in [harness](harness.md) equal or exceed the earlier ones: forced ballots, 600 and 800 ms beside near liars, the device at 150 ms, 40 and 12 Mbit/s, exhaustion, and 1 s for unequal replicas.
The limit of 200 ms after a resumption is an expected failure. The lifts in an overload are under the findings. Three checks stay unrestored, as that list says, so CI still asserts no deadline on processes.

## Removed known issues

| Issue | Verdict |
|---|---|
| K8, K12, K14 | Fixed, by reading their tests |
| K66 | Fixed at round trips of 60 to 250 ms. At 300 ms a replica's sets are never included, even without liars, as in 0.5.0. |
| K49, its simulated part | Fixed: 120 other seeds wait at most 902 ms. |
| K28 | The command line now says which areas it has not checked. For a route, its exit status is still 0. |
| K6 | Mitigated, and moved to the assumptions. The second history lasts until a device shows a certificate, and the test is still an expected failure. |
| K36 | Not fixed. The fix of K8 makes every train wait for a dead area under its rear, which the guarantees list as a cost. |
| K39 | See the findings. |

## Assumptions

- Assumption 1 is wider: a key also counts as faulty while a stolen device holds its false signatures. [Fork detection](../fork-detection.md) needs that, since such a certificate stops the cluster. The guarantees now state this consequence.
- A true layout, filtered addresses and irrevocable recovery signatures are new assumptions. They were known issues of 0.5.0, and keep their expected failures.
- No limit on round trips, load or disks was added.

## Not checked

- No test outside the simulator was run, and no old form was run on the old code, apart from the replica at 300 ms.
- New tests were read only where they replace one. The new model checks, the ported seeded defects and the benchmarks' scenarios were not checked for strength.
- Expected failures were run only for the seeds, K39, the default longest hop and the limit of 200 ms.
