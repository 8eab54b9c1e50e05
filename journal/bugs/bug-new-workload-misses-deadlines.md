# Three simulations failed under the new dispatcher workload

The simulator's dispatchers began to send serials and yield orders, which changed every run's random stream. Three tests and one new seed then failed.
A model traced each. None was caused by the workload.

| Test or seed | Cause | Outcome |
|---|---|---|
| `slow_replica_transfers_at_most_one_snapshot_a_second` | No rule implied the limit: 3 of 9 seeds had 4 transfers. | [Fixed](bug-slow-replica-transfers-repeatedly.md) |
| `reports_keep_the_deadline_3_s_after_an_overload_of_the_links` | Short ticks used up the open ticks. | [Fixed](bug-link-overload-misses-deadline.md) |
| 36002922, in `seed_with_an_exclusion_under_a_raised_hop_bound_keeps_the_deadline` | The hop bound was normal again 45 ms after the partition. The outage's open ticks took 400 ms, and a sensor that reached 3 replicas then needed an open and a report. | It is a case of [successive orderings](bug-successive-orderings-miss-deadline.md), which has an exact schedule. The seed passes again since the timing has changed, which is no fix. |
| 1041000460, 1,230 ms | One replica was stopped, one had lost its disk and was rejoining, and the only fifth voter lied. | [No safe fix](bug-rejoining-replica-cannot-vote.md) |

The same luck decided `resumed_replica_abstains_from_few_ticks_beyond_its_stop`. Its wait is 120 to 200 ms, or about 265 ms if an input lies in an abstained
tick and the outage has used all 32 open ticks: then the exclusions (180 ms) and an ordering (85 ms) follow each other. The test had one phase and a limit of 200 ms.
It now counts the abstentions, which is what its name promises, and limits the wait to 300 ms in 4 phases, including a slow one.
