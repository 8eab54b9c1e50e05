# Three simulations fail under the new dispatcher workload

Open, and not traced. The simulator's dispatchers now send serials and yield orders, which changes every run's random stream and timing. Since then,
three tests fail with their limits and seeds unchanged. They are expected failures until their causes are fixed.

| Test | Result |
|---|---|
| `seed_with_an_exclusion_under_a_raised_hop_bound_keeps_the_deadline` | A sensor waits over 1 s after five replicas are ready. |
| `slow_replica_transfers_at_most_one_snapshot_a_second` | 4 transfers, where 3 are allowed |
| `reports_keep_the_deadline_3_s_after_an_overload_of_the_links` | Reports wait 5.1 s. [Other seeds](bug-link-overload-misses-deadline.md) already did at b7aab04. |

The first two passed with the new rules and ordering code under the old workload, so they are probably older faults in a new schedule. The other
regression seeds may no longer reach the schedules for which they were chosen.

Of 2,100 new seeds, 1041000460 also misses the deadline, with 1,230 ms.
