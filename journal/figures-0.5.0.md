# What the fixes of 0.5.0 cost

The question was whether the fixes of ordering, catch-up and the rules slowed the main job. Both versions ran alternately on an idle 32-core AMD EPYC virtual machine,
0.4.0 (17b849f0) first. Each cell lists 3 runs in their order. All histories were checked, without a violation.

```sh
scripts/benchmark.py --duration-s 22 four_sites:attacked direct direct:attacked
```

| Figure at 1x | Limit | 0.4.0 | 0.5.0 |
|---|---|---|---|
| Longest wait, four sites, attacked, ms | 150 | 126, 153, 127 | 131, 125, 127 |
| Longest handover in those runs, ms | 500 | 409, 423, 397 | 441, 410, 425 |
| Longest stop in those runs, ms | 300 | 221, 234, 224 | 220, 236, 229 |
| Cores of the costliest replica, one machine | 0.95 | 0.87, 0.93, 0.85 | 0.95, 0.85, 0.86 |
| Its memory, MiB | 256 | 169, 157, 171 | 163, 178, 175 |
| Median wait, one machine, ms | | 8.9, 10.2, 8.8 | 10.6, 8.8, 9.0 |
| Longest wait, one machine, attacked, ms | | 62, 62, 72 | 57, 56, 58 |
| Memory of a correct replica, four sites, attacked, MiB | 256 | 186, 174, 154 | 160, 162, 192 |

No difference exceeds the spread between runs. The host was busier during the second and third of the six runs, which explains the highest figure of each version.

## At the limits

docs/performance.md has the paired runs of 17b849f0 and 3edd964e. Each side had 3 runs on an otherwise idle 32-core machine, with new seeds. In the second run of 0.4.0 the host withheld 80 s of
processor time, its 3x direct case never started, and a timeout then cut off its 44x case. The slow cases did not get worse with the last changes of the pace: ede8bd22 had 458, 274 and 479 ms with
2 crashes, and 536, 487 and 494 ms with liars.

## Against the first whole version

Each version ran its own harness on the same scenarios, alternately, for 10 s. Today's trains send 60% more requests, because they react to notifications. The later commit is dab424f0.

| Figure | b76cf6c | dab424f0 |
|---|---|---|
| Longest wait on four sites with 2 crashed replicas, ms | 198, 208, 248 | 99, 90, 89 |
| Longest wait at 20x while 2 pause | 5,032, 323, 252 | 267, 247, 278 |
| Median request in those runs | 42, 25, 29 | 58, 47, 48 |
| Median request at 1x direct | 6, 8, 7 | 12, 12, 13 |
| Longest wait at 1x direct while 2 pause | 35, 40, 49 | 68, 41, 70 |
| Cores of a replica at 1x direct | 1.07 to 1.11 | 0.84 to 0.90 |
| Its memory at 1x; at 20x, MiB | 65; 615 | 155; 1,450 |

## After the work on speed

These are 17b849f0 and 3edd964e in alternation. In the first of three rounds the host withheld over 1,000 s of processor time from each, so the manual lists only the other two. The first figure of each cell is that round's.
The load generator fell behind in both of that round's runs of 0.4.0, and in the run of 3edd964e on four sites without faults. No run had a violation.

| Figure at 1x | Limit | 0.4.0 | 3edd964e |
|---|---|---|---|
| Longest wait, four sites, attacked, ms | 150 | 3,571; 144, 136 | 657; **183,** 134 |
| Longest handover in those runs | 500 | 4,313; 437, 405 | 970; 444, 440 |
| Longest stop in those runs | 300 | 14,223, and one missed; 231, 230 | 648; 270, 237 |
| Median wait in those runs | | 475; 58, 55 | 98; 64, 62 |
| Cores in those runs | | 0.88; 1.19, 1.15 | 1.01; 0.85, 0.83 |
| Cores on one machine | 0.95 | 0.78; 0.93, 0.89 | 0.98; 0.94, 0.89 |
| Median wait there, ms | | 610; 10.1, 9.3 | 11.3; 10.5, 9.4 |
| Longest wait there, attacked | | 57 to 72 in earlier runs | 53; **89, 77** |
| Median wait, four sites, no fault | | 50 in earlier runs | 512; **55, 55** |
| Median handover in those runs | | 98 in earlier runs | 1,106; **111, 107** |

**So the speed-up lost figures that it had to keep.** The longer interval on distant sites costs 5 ms of the median. Tying it to a tick's measured cost was meant to restore that on fast machines, and did not:
this machine has the same median as with a fixed 16 ms. The wait of 183 ms was during the flood, and is not traced. Nor are those on one machine.
The next attempt should read the interval and the busy time that this machine reports, and compare a higher share than an eighth.

The later change of the thread priorities, 4def8d25, affects only replicas with up to 2 cores and over 262,144 devices per core. Of these figures, that is the overload, which was not measured again on a quiet machine.

## With the interval by spare cores

Ordering's thread is busy for over an eighth of the time at 1x even on a fast machine, so every machine counted as slow. The share now grows with the cores, to a half with 8. Machines of 2 cores, as at full size, keep their interval.
These are 17b849f0 and 365c4e45 in alternation, with the fixes of [outages](deadline-after-outages.md) and notifications. In the first round the host withheld 590 and 1,040 s of processor time, and in the others 10 to 68 s, more from 0.4.0.

| Figure at 1x | Limit | 0.4.0 | 365c4e45 |
|---|---|---|---|
| Median wait, four sites, ms | | 70.7; 49.7, 49.7 | 110.1; 49.7, 49.4 |
| Median handover there | | 154; 98, 98 | 313; 98, 98 |
| Longest wait, four sites, attacked | 150 | 169; 133, 124 | 517; 129, 125 |
| Longest handover in those runs | 500 | 454; 416, 414 | 1,070; 389, 388 |
| Longest stop in those runs | 300 | 264; 234, 228 | 545; 233, 227 |
| Cores in those runs | | 1.25; 1.13, 1.15 | 1.05; 0.98, 0.95 |
| Longest wait, one machine, attacked | | 1,369; 81, 106 | 221; 48, 53 |
| 2 crashes and an eighth of a core | 500 | Not run | 305; 319, 275 |
| 2 liars and a quarter of a core | 1,000 | Not run | 609; 524, 529 |

So the lost figures are back in the two usable rounds. The shorter ticks cost about 40 ms beside the replica with an eighth of a core, and 0.12 cores on four sites. The other rows of the manual are still those of 3edd964e.
