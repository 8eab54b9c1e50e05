# The figures of parallel sets

Every run behind the one-machine figures of [an earlier build](figures-earlier-build.md), and the figures that they replaced. Each series had a fresh
32-core AMD EPYC virtual machine, so series differ by their hosts too. Cases are those of `scripts/benchmark.py`, and every history was checked.
Values separated by semicolons are runs, in order. Waits are the longest, and leave out inputs that were never answered.

## Deadline, cost and catch-up

`53d0fc2`, seeds 701 to 703, not alternated with another version. The host withheld 46, 16 and 9 s of processor time per round of 225 s.
The three later fixes up to `ee2f009` were not measured here.

| `pause+late_proposal+adaptive+flood`, 30 s | Longest, ms | Pause | Withheld | Adaptive | Flood | MiB |
|---|---|---|---|---|---|---|
| `direct` | **56; 55; 63** | 50; 40; 58 | 53; 22; 30 | 49; 55; 60 | 31; 36; 63 | 221; 239; 229 |
| `four_sites` | 129; 130; 124 | 103; 96; 107 | 95; 65; 87 | 129; 115; 113 | 125; 130; 116 | 251; 249; 237 |
| `slow_disks` | 213; 206; 214 | 142; 188; 137 | 125; 124; 124 | 213; 206; 209 | 196; 184; 194 | 243; 235; 264 |
| `distant` | 572; 569; 586 | 332; 335; 383 | 323; 322; 389 | 567; 569; 586 | 564; 563; 563 | 263; 261; 257 |

| Case | p50, ms | Longest, ms | Cores | MiB | Other |
|---|---|---|---|---|---|
| `direct`, 30 s | 3.6; 3.6; 3.9 | 17; 28; 36 | **1.25; 1.33; 1.37** | 124; 124; 120 | |
| `four_sites`, 10 s | 45.3; 45.3; 45.3 | 60; 56; 58 | 1.22; 1.23; 1.21 | 118; 116; 120 | |
| `10x`, 10 s | 10.4; 10.3; 10.0 | 34; 38; 28 | 1.44; 1.40; 1.37 | 745; 738; 696 | 6.4 bytes in and 15.2 out, in each run |
| `direct:catch_up`, 9 s | 3.8; 3.8; 3.9 | 16; 20; 18 | 1.37; 1.35; 1.28 | 131; 124; 116 | Catch-up in 624; 499; **1,539** ms |
| `10x:catch_up`, 9 s | 10.9; 11.2; 10.7 | 68; 93; 52 | 1.44; 1.43; 1.38 | 753; 730; 729 | Catch-up in 1,574; 1,460; 1,374 ms |
| `32x:pause`, 30 s, `ee2f009`, seeds 1001 to 1003 | 54.3; 43.0; 41.0 | 251; 283; 212 | 2.42; 2.36; 2.31 | 2,077; 2,207; 2,147 | 36x was not run |

Bytes are replica 6's counters since its start, per input. The earlier figures were 6.3 in and 9.7 to 10.1 out. The cause of the rise was not isolated.

## Twice the load for 30 s

| Build | Withheld by the host, s | Case | Seeds | Throughput, x | Request, ms | Report, ms | Before, ms | After, ms |
|---|---|---|---|---|---|---|---|---|
| `1d6a91c` | 43 to 203 | `one_core_20x` | 420 | 9.1 | 699 | **6,170** | | |
| | | `overload_18x` | 501 to 503 | 10.3; 13.7; 12.7 | **2,137**; 529; 896 | 23,284; 6,016; 10,747 | 733; 384; **6,055** | 734; **6,015**; 444 |
| `53d0fc2` | 1 to 2 | `one_core_22x` | 822 | 21.7 | 586 | **1,803** | | |
| | | `one_core_20x` | 820 | 20.1 | 409 | 890 | | |
| | | `overload_20x` | 901 to 903 | 14.4; 10.8; 14.8 | 618; 821; 645 | 5,988; 15,747; 9,514 | 788; 739; 640 | **3,623; 2,798**; 650 |
| `ee2f009` | 2 to 4 | `overload_18x` | 1001 to 1003 | 15.7; 16.7; 17.5 | 743; 496; 515 | 5,150; 3,995; 3,776 | 365; 368; 294 | 302; 647; 618 |

The three runs that missed afterwards had first recovered within 2 s, and became overloaded again at the base load 5 to 7 s after the overload.
The cause was not found. 18x was chosen after 20x had missed, and 20x was not repeated on `ee2f009`.

## Throughput and wait against load

The plot shows `ee2f009` and 0.1.0, alternating, for 8 s per load with seeds 1001 to 1003. Changed reports add about 0.6x to each load.
Throughput divides by the duration plus the last second's longest wait, so short runs understate it under a backlog, for both versions.

| Load | Throughput, x | Request, ms | Report, ms | 0.1.0: throughput, x | Request, ms | Report, ms |
|---|---|---|---|---|---|---|
| 10x | 10.4; 10.4; 10.4 | 80; 82; 97 | 136; 122; 155 | 10.0; 10.3; 10.3 | 276; 159; 135 | 424; 238; 234 |
| 20x | 20.1; 20.1; 19.8 | 118; 117; 165 | 217; 227; 338 | 14.6; 16.6; 17.3 | 986; 787; 684 | 3,206; 2,663; 2,595 |
| 30x | 17.1; 17.3; 14.8 | 543; 373; 393 | 2,973; 2,953; 2,798 | 12.2; 13.5; 16.4 | 1,344; 1,072; 731 | 5,486; 5,626; 3,269 |
| 40x | 12.4; 12.8; 7.5 | 428; 520; 540 | 3,936; 3,688; 7,840 | 11.0; 10.0; 12.8 | 1,588; 1,905; 1,057 | 6,785; 7,789; 6,118 |
| 60x | 6.6; 4.2; 3.0 | 853; 5,277; 7,296 | 9,278; 10,774; 11,376 | 7.0; 7.7; 8.0 | 3,975; 3,865; 3,129 | 8,810; 8,840; 8,648 |

`129e2cd` and 0.1.0, alternating, for 10 s per load with seeds 601 to 603. The host withheld 14 s from 0.1.0's first round, and under 3 s from the others.

| Load | Throughput, x | Request, ms | Report, ms | 0.1.0: throughput, x | Request, ms | Report, ms |
|---|---|---|---|---|---|---|
| 10x | 10.4; 10.5; 10.5 | 148; 87; 147 | 200; 135; 229 | 9.4; 10.3; 10.3 | 1,214; 158; 225 | 1,850; 267; 347 |
| 16x | 16.4; 16.4; 16.3 | 139; 162; 129 | 203; 228; 282 | 13.9; 15.6; 15.0 | 1,010; 468; 667 | 2,733; 753; 1,025 |
| 20x | 20.3; 20.3; 20.0 | 168; 169; 224 | 317; 326; 511 | 13.4; 18.2; 14.5 | 999; 659; 993 | 4,117; 1,367; 3,636 |
| 24x | 21.6; 22.7; 21.2 | 444; 391; 449 | 1,402; 856; 1,798 | 12.2; 14.7; 13.0 | 1,185; 902; 1,151 | 6,284; 4,110; 6,457 |
| 32x | 11.3; 10.9; 10.7 | 452; 568; 392 | 4,917; 5,290; 5,621 | 11.7; 13.4; 11.8 | 1,575; 1,143; 1,424 | 9,468; 4,970; 6,139 |
| 48x | 7.2; 6.5; 10.8 | 855; 1,169; 459 | 10,729; 10,996; 6,610 | 7.6; 9.1; 8.7 | 4,677; 3,378; 2,735 | 10,788; 10,023; 10,642 |
| 72x | 2.4; 2.1; 2.3 | 10,185; 10,299; 9,420 | 11,128; 11,652; 13,836 | 3.5; 4.5; 4.0 | 10,692; 9,841; 10,067 | 11,279; 10,897; 10,909 |

**The third run at 32x had a violation, whose text the script did not yet print.** Repeating that seed gave one in 2 runs of 9: 24,027 and 162,151 reports
had no answer after the drain, and the history checker found nothing. The first was probably the same [fault](overload.md#faults-of-that-design-found-afterwards).

| Seed 603, 10 s, alternating | Throughput, x | Request, ms | Report, ms |
|---|---|---|---|
| `129e2cd`, 32x; * has the violation | 12.8; 14.6; 13.2 *; 14.2; 14.7; 15.7; 13.9; 13.1 *; 11.4 | 828; 534; 423; 406; 449; 496; 481; 469; 413 | 4,002; 3,218; 5,629; 5,017; 3,428; 3,343; 4,797; 5,633; 5,327 |
| `53d0fc2`, 32x | 14.9; 15.0; 15.5 | 355; 391; 461 | 3,839; 3,306; 3,023 |
| `53d0fc2`, 48x | 8.2; 9.4; 8.5 | 454; 454; 462 | 9,335; 9,063; 8,284 |

## Replaced figures

*These describe the version before overload handling was rebuilt.*

### The longest wait

At 1x direct, 2 replicas pause, withhold their sets, attack adaptively and flood, one after another within 30 s. Three runs alternated with
0.1.0, which faced no adaptive attack. In the last two rows it faced only the pause and the withholding, for 12 s.

| Network | Target, ms | Longest wait, ms | 0.1.0, ms |
|---|---|---|---|
| One machine | 50 | **Missed:** 66, 56, 56 | 117, 106, 106 |
| Four sites | 150 | 122, 122, 118 | 308, 309, 321 |
| Four sites, 20 ms per sync | 300 | 266, 221, 233 | 722, 727, 742 |
| Four sites, 150 ms round trip | 800 | 552, 572, 559 | 1,526, 2,176, 2,160 |

On one machine the [bound](../docs/design.md#the-longest-wait) is half of the measured wait. The rest is execution and stalls of the shared processors and
disk, which were not measured apart. These runs last seconds: [guarantees](../docs/guarantees.md#results) has the long ones, with their misses.

```sh
cargo build --release
scripts/benchmark.py --duration-s 30 {direct,four_sites,slow_disks,distant}:pause+late_proposal+adaptive+flood
scripts/benchmark.py --duration-s 6 direct four_sites direct:catch_up
```

| Figure at 1x direct | Target | Measured | 0.1.0 |
|---|---|---|---|
| p50 without faults, one machine, ms | 4 | 4.0, 3.6, 3.7 | 5.8, 5.3, 5.0 |
| The same on four sites, ms | 55 | 45.8, 45.3, 45.8 | 74 |
| Cores per replica | 1 | **Missed:** 1.43, 1.34, 1.37 | 1.06 to 1.09 |
| Memory per replica, MiB | 256 | 134 to 144 | |
| Catch-up from an empty disk with 2 liars, ms | 1,000 | 773, **1,034**, 431 | 211, 292, 165 |

The device thread takes 0.55 cores, since most inputs are a packet each. Ordering takes 0.6, since all 7 replicas sign a set, an echo and a vote
in every tick. On one site a replica writes 320 GB a day at 1x, and 230 GB when idle; the disk counts 530 and 430 GB.

### Load

| National network | Longest request, ms | Longest report, ms |
|---|---|---|
| 20x, a site pauses and returns (target: 1,000) | 515, 357, 578 | **1,063**, 626, 716 |
| 10x, 2 adaptive liars (1 run) | 311 | **1,338** |
| 10x, 2 replicas on one core each (1 run) | 282 | 601 |
| 20x, then 40x for 30 s | **1,044**, 793, 736 | 4,551, 3,143, 2,739 |

0.1.0 held under 5x there. **On one machine, the target of 64x while 2 replicas fail is missed, and the load is lower than 0.1.0's 50x.** At
`scripts/benchmark.py 32x:pause` one run of a slightly earlier build waited 238 ms. At 40x and 50x waits are 5 to 10 s: the backlog of the start never
drains, because each input is then listed 5 to 10 times instead of 3. Catch-up from an empty disk at 10x took 971, 2,004 and 1,157 ms (target: 5,000).

With one core per replica, on separate machines with a 20 ms round trip and 640,000 devices, capacity is 10x to 13x. Two runs of 12 s per
load alternated with 0.1.0. Changed reports add 0.6x to each load.

| Offered | Certified | Longest request, s | 0.1.0: certified | Longest request, s |
|---|---|---|---|---|
| 5x | 5.4 to 5.5x | 0.18 to 0.22 | 5.4 to 5.5x | 0.18 to 0.24 |
| 10x | 10.4x | 0.19 to 0.22 | 8.1 to 10.3x | 0.50 to 1.1 |
| 13x | 11.2 to 13.2x | 0.40 to 0.93 | 8.2 to 12.5x | 0.67 to 2.0 |
| 16x | 8.8 to 10.3x | 1.0 to 1.1 | 5.4 to 7.9x | 3.9 to 5.6 |
| 26x | 5.9 to 6.6x | 0.98 to 1.1 | 4.4 to 4.5x | 7.0 to 9.3 |
| 42x | 2.6 to 2.8x | 10 to 11 | 3.1 to 3.2x | 14 to 15 |

**The overload target is missed.** It asks that requests stay under 1 s at twice the capacity, and all waits from 3 s afterwards. At 12x, then 24x
for 30 s, requests waited 920, 1,560 and 1,031 ms, some sensors 13 to 30 s, and no run recovered in time. Throughput falls above capacity, for a
reason that is not known. The [journal](overload.md) has the scenario and commands; `scripts/plot_waits.py` draws the plot.
