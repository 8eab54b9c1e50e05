# First runs of the recovery and overload scenarios

*The runs in this entry used the leader-based ordering protocol of 0.1.0, which [parallel sets](../docs/design.md#agreement) replaced.*

One run each of `scenarios/NAME.toml`, shortly after the baseline, on a 32-core machine that was also compiling (load average 60 to 140),
with a raised scheduler weight. The longest wait omits outages and their recovery.

| Scenario | Result |
|---|---|
| `catch_up_far_behind` | 26,982 batches behind: catch-up 322 ms, longest wait 498 ms. A first run with a shorter outage was only 14,503 behind (266 ms). |
| `catch_up_empty_disk` | Catch-up 206 ms, longest wait 78 ms. |
| `power_loss_100` | No violation. 514 unsynced operations were undone. Recovery: median 945 ms, longest 1,538 ms. The next loss cut 8 recoveries short. [Few losses hit a checkpoint](#what-the-power-losses-interrupt), and none hit pruning. |
| `power_loss_without_syncs` | Fails, as it must, with 480,133 violations. |
| `power_loss_bad_disks` | No violation in 20 losses. Longest recovery 1,243 ms. |
| `wipe_all_in_turn` | Catch-up 160 to 310 ms, longest wait 114 ms. |
| `outage_60s` | Recovery 340 ms. |

## Overload

With one core per replica and a 10x roster, a ramp (itself invalid: the generator fell 0.4 s behind) carried 10x with waits under 300 ms.
At 15x it fell to 4 batches a second and waits of 2 to 3 s.

| 45x for | Violations | Peak memory per replica | Longest wait | Waits under 1 s after the load fell to 10x |
|---|---|---|---|---|
| 40 s | 0 | 1,019 to 1,224 MiB, still rising | 48 s | after 11 s, with one later wait of 1.1 s |
| 100 s (invalid: the generator fell 1.7 s behind) | 0 | 1,109 to 1,242 MiB, nearly level | 113 s | after 12 to 15 s |

Safety held and service recovered, but throughput collapsed instead of staying at capacity: under one batch a second, and in the longer run
almost no input was answered until the load fell. The cause was not profiled.

With [the pool as one table](load-on-one-machine.md), one core carries 24x, and ordering no longer collapses. At `0afa9f7`, on an idle machine, for 100 s:

| Offered | Violations | Peak memory per replica | Longest wait of a request, and of a report | Waits under 1 s after the load fell to 10x |
|---|---|---|---|---|
| 45x | 0 | 935 MiB | 3 s, 11 s | at once |
| 70x | 0 | 1,021 MiB | 3 s, 13 s | at once |
| 80x | 0 | 1,111 MiB | 22 s, 36 s | after 3 s |

## What the power losses interrupt

The scenario's comment claimed that some losses hit a checkpoint or pruning. The report now counts both. Each row is 3 seeds, with multiplexed
devices on a 4-core machine, and 1,864 power losses of a replica in total. No run had a violation.

| Scenario | While saving a snapshot | While replacing the manifest | Longest recovery, ms | Longest counted wait, ms |
|---|---|---|---|---|
| `power_loss_100` (`fe570d4`) | 13, 6, 10 | 0, 0, 0 | 1,337, 1,098, 1,418 | 242, 162, 277 |
| `power_loss_slow_disks` (`7d2de0f`) | 539, 525, 530 | 25, 26, 18 | 1,843, 1,968, 1,911 | 483, 685, 709 |

On a fast disk a manifest update is too brief to be hit, so the second scenario was added. A manifest update either prunes or extends the log,
and the count does not tell which.
