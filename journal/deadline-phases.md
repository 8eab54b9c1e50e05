# Where the time goes beside a distant replica

The cases are `distant_attack`, `distant_stall_crash`, `distant_stall_attack` and `far_attack` in [`scenarios/limits`](../scenarios/limits). Devices have a round trip of 100 ms.
The limit of a wait is that and three hops, plus one stall where a replica stalls.

`scripts/time_phases.py` prints the figures of one run. [Flow control](listing-window.md) alone is `569c75ae`, and *both* adds the [bounded ordering](bounded-ordering.md) and the later flow rules.
Each ran once, two cases at a time on halves of a quiet 32-core machine, and no history had a violation. The figures of 0.5.0 are from earlier runs, its phases from a busy machine. The versions did not alternate.

## Waits, ms

| Case | Limit | 0.5.0: longest | Flow control: typical; slowest 1%; longest | Both |
|---|---|---|---|---|
| 150 ms, 2 liars | 325 | 3,555, 3,521, 2,694 | 618; 1,319; 1,785 | 741; 778; 826 |
| 150 ms, a stalling replica, 2 crashes | 425 | 8,714, 8,718, 10,583 | 498; 627; 665 | 401; 504; 579 |
| That with 2 liars | 425 | 12,335, 15,710, 14,933 | 770; 2,834; 2,928 | 778; 889; 1,101 |
| 300 ms, 2 liars, 1x | 550 | 18,171, and no report twice | 1,073; 13,107; 15,092 | 889; 926; 1,114 |

Flow control alone ends the collapse beside crashes. Beside liars, the tail remains until the ordering's deadlines are constant.

## A tick's phases, ms

Cells are the typical tick and the slowest 1% over the 5 correct replicas, in the last 10 s. For 0.5.0 they are one near replica's typical tick.

| Case | Version | Listing to echo | To the first vote | To its sync | To the batch | To the answers | Whole tick: median; last replica | Cores | To peers, MB/s |
|---|---|---|---|---|---|---|---|---|---|
| 150 ms, 2 liars | 0.5.0 | 83 | 76 | 1 | 337 | 1 | 497 | 0.50 | 6.8 |
| | Flow control | 83, 88 | 76, 77 | 1, 3 | 331, 356 | 1, 2 | 491; 520 | 0.49 | 2.8 |
| | Both | 5, 152 | 28, 76 | 1, 3 | 585, 592 | 0, 2 | 619; 694 | 0.53 | 3.0 |
| Stalling, 2 crashes | 0.5.0 | 127 | 79 | 3 | 150 | 4 | 379 | 0.33 | 1.4 |
| | Flow control | 140, 215 | 82, 183 | 1, 7 | 151, 201 | 1, 6 | 365; 404 | 0.31 | 1.6 |
| | Both | 75, 169 | 87, 200 | 1, 12 | 75, 202 | 2, 9 | 281; 281 | 0.33 | 1.7 |
| Stalling, 2 liars | 0.5.0 | 84 | 92 | 3 | 463 | 6 | 674 | 0.38 | 3.1 |
| | Flow control | 86, 187 | 76, 160 | 1, 6 | 412, 803 | 1, 5 | 658; 707 | 0.34 | 2.3 |
| | Both | 7, 157 | 26, 136 | 1, 6 | 593, 669 | 1, 6 | 637; 756 | 0.36 | 2.5 |
| 300 ms, 2 liars | Flow control | 173, 236 | 141, 218 | 1, 3 | 582, 708 | 0, 2 | 883; 986 | 0.41 | 2.6 |
| | Both | 5, 302 | 27, 150 | 1, 2 | 735, 738 | 0, 2 | 769; 919 | 0.52 | 2.9 |

The replicas compute for a third to half of a core, and disks and execution take under 2% of a typical tick. The rest is waiting: beside liars, for the deadlines of the ballots on their sets.
The last replica beside liars is the distant one, which sends its sets early and hears each decision a hop late.

## What stands in the way

Liars can always force about 4 times `max_hop_ms`, so the typical wait beside them is 1.6 to 2.3 times the limit. A command that needs two orderings then misses the deadline.

**Overload is worse with both changes.** `overload_17x` answered 21.3x with flow control alone, and 13.1x in one run with both. Requests then waited 1,390 ms, and inputs 2,432 ms before the overload began.
The cause was not isolated. The candidates are the ordering's early relisting, which decodes large sets again, and the ticks of 64 ms at the capacity, which were chosen in simulation.

## The collapse at 32x

With both changes, `pause_32x` waited 12,759 and 14,700 ms on a contended machine. The likely cause is that one slow tick starts the early relisting, which decodes every open set again on the ordering thread, and so keeps the ticks slow.

| Variant | Longest wait, ms | Machine |
|---|---|---|
| Skipping sets of over 8,192 inputs | 2,536 | Contended |
| No early relisting | 335, 344, 285 | Quiet, alternating with 0.5.0: 392, 316, 317 |
| That, without the ticks of 64 ms | 383, 326, 384 | The same |
| **None for a large roster** | 368, 326, 338 | Quiet, alternating with 0.5.0: 348, 353, 325 |

The limit was first 200,000 devices. That failed the simulator's test of a near console's lifts, with 390,000, so it is now 524,288. The benchmarks ran with the first limit, and none has a roster between the two.
Where the cost begins to exceed the gain was not measured.

The unchanged code did not run on the quiet machine, so the contention's part in the 14 s is unknown. Such a roster loses the early relisting's gain: beside liars, an input at a period's end can take a second slow ordering.
The overload and `direct_3x`, which took 235 and 514 ms on the contended machine, were not measured again.

`slow_attack` is still missed, with 1,281 to 1,387 ms against 510 to 551. Requests alone take up to 980 ms, so the liars seem to force the whole schedule once the throttled replica is late. That was not traced.
