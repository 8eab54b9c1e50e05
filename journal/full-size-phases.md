# Where the time goes at full size

## Questions for separate machines, written before the runs

84 replicas at full load do not fit on 32 cores, so only more machines can answer these:

1. In which phase inside the replicas does a request wait, without faults, while every area loses a site, and beside 2 liars in every area?
2. What do the machines do meanwhile, and why are the last ones last?
3. After the changes that this suggests: do the waits keep the deadline, in 3 runs of 3?

The smallest cluster for that has 84 machines of 2 cores on four sites, and 12 load machines of 6 cores.

## Method

The cases are in [`scenarios/full_size`](../scenarios/full_size): 20,000 trains and 600,000 sensors in 12 areas, with switch control and gateways. Sites are 20 ms apart, and 10 ms from the load.
The machines are virtual, tunnels in user space connect them, and their hosts withhold much time. So a real network is faster.

Each replica's `vumara-harness machine` runs under `scripts/sample_replica.py`, and traces the stages of every seventh tick. `scripts/summarize_phases.py` prints the tables.
The shares' histories are merged and checked by area. The tables of machines cover the replicas that are correct during the first fault.

**The limit** of a wait is the device's round trip and three hops, 40 ms. With a site lost, one hop becomes a timeout of two. With liars it is the bound of the design, 113 ms.

## Before: 48144d86, one run each

It has the fixes of the halts. All three runs were valid, and 60 million inputs had no violation.

| Case, ms | Limit | Typical request | Slowest 1% | Longest request; report | Longest wait in half of the areas; 90%; the last |
|---|---|---|---|---|---|
| No fault | 40 | 83 | 237 | 355; 357 | 222; 336; 357 |
| Every area loses a site | 50 | 103 | 328 | 534; 726 | 317; 485; 726 |
| 2 liars in every area, and synchronized devices | 113 | 216 | 1,016 | **1,715; 4,926** | 966; 3,508; 4,926 |

A tick's phases on one replica, in ms. Each cell has the typical tick and the slowest 1%, then the typical tick of the median machine, the 90% machine and the last one.

| Phase | Waits for | Limit | No fault | Site lost | Liars |
|---|---|---|---|---|---|
| Listing to echo | All sets, or the timeout | 10 | 20, 72; 20, 31, 47 | 33, 108; 33, 52, 68 | 29, 105; 32, 52, 73 |
| To the first vote | 4 echoes | 10 | 13, 38; 13, 15, 17 | 16, 83; 17, 26, 34 | 12, 45; 13, 15, 18 |
| To its sync | The disk | 0.5 | 2.9, 50; 2.9, 7.5, 23 | 2.5, 40; 2.5, 8.5, 25 | 2.0, 29; 2.0, 5.5, 16 |
| To the batch | 5 votes, later ballots, earlier ticks | 10 | 16, 159; 17, 37, 74 | 19, 128; 19, 39, 63 | **123, 442; 149, 282, 292** |
| To the answers | Execution | 0.2 | 1.1, 27; 1.1, 2.9, 6.5 | 1.0, 19; 0.9, 2.7, 10 | 0.9, 18; 1.0, 2.0, 4.0 |
| All of these | | 31 | 57, 264; 58, 103, 172 | 77, 283; 75, 133, 211 | 169, 545; 209, 357, 400 |

The other 26 ms of a typical request are the device's round trip (10), half a tick interval (4), the gateways' write interval (about 4), and the tunnels and device threads, which were not traced.

| A replica's machine: median, 90%, most | No fault | Site lost | Liars |
|---|---|---|---|
| The replica, % of a core | 46, 57, 67 | 41, 53, 59 | 45, 53, 57 |
| - ordering | 27, 31, 32 | 24, 28, 30 | 33, 40, 41 |
| - devices; execution; log (medians) | 8.1; 5.3; 4.7 | 8.1; 4.9; 3.3 | 4.3; 3.3; 2.3 |
| The whole machine, with the tunnel | 118, 139, 153 | 105, 130, 137 | 108, 124, 128 |
| Withheld by the host | 18, 69, 121 | 15, 69, 124 | 17, 79, 114 |
| Idle | 55, 78, 110 | 71, 104, 118 | 66, 93, 127 |
| Ordering runs or waits for a core, % of the time | 68, 86, 94 | 57, 80, 87 | 67, 81, 85 |
| The log waits for the disk | 8.6, 17, 33 | 7.4, 16, 30 | 12, 20, 31 |
| UDP sends a second (median) | 2,742 | 2,011 | 3,060 |
| Tick interval; hop bound, ms (medians) | 8; 28 | 8; 30 | 25; 46 |

**Why the last ones were last.**

- Without liars, the last areas (1, 0 and 9) had machines whose hosts withheld 35 to 121% of a core. Area 9 has a seventh of area 0's load, so the cause is the slower machine and not more work.
- The machines are busy with ticks and packets. Ordering takes 2.2 ms per tick in every area, and the tunnel more than the whole replica. A replica of the smallest area takes 0.36 to 0.51 cores, and sends 12 kB per tick.
- With liars, the two largest areas were last, although their replicas took half of a core. Reports waited for seconds only in every other second, when 120,000 and 90,000 arrive at once. So they waited for flow control.

So the work is on the cost and number of ticks, and on the flow control of bursts.

## With the new pace and cheaper ticks: e34218f6, one run each

These were other machines, whose hosts withheld less: a median of 4% of a core, and up to 113%. The histories had no violation, but the load generator's monitor reported permissions against a train's direction, which an unrelated change of the client had caused.

| Case, ms | Limit | Typical request | Slowest 1% | Longest request; report | Longest wait in half of the areas; 90%; the last |
|---|---|---|---|---|---|
| No fault | 40 | 59 | 85 | 157; 167 | 135; 159; 167 |
| Every area loses a site | 50 | 73 | 187 | 574; 574 | 160; 307; 574 |
| 2 liars in every area, and synchronized devices | 113 | 146 | 291 | 508; 507 | 302; 402; 508 |

| Phase, ms | Limit | No fault | Site lost | Liars |
|---|---|---|---|---|
| Listing to echo | 10 | 11, 27; 11, 13, 20 | 24, 63; 24, 29, 46 | 17, 33; 17, 23, 30 |
| To the first vote | 10 | 10, 19; 10, 11, 11 | 11, 44; 11, 15, 23 | 11, 27; 11, 14, 16 |
| To its sync | 0.5 | 1.5, 15; 1.5, 2.6, 7.6 | 1.4, 19; 1.5, 2.5, 16 | 1.3, 12; 1.2, 2.0, 6.3 |
| To the batch | 10 | 11, 25; 11, 11, 12 | 12, 56; 12, 17, 34 | 72, 175; 74, 131, 141 |
| To the answers | 0.2 | 0.8, 6.5; 0.8, 1.3, 2.0 | 0.8, 8.6; 0.7, 1.4, 6.3 | 0.6, 8.2; 0.6, 0.9, 1.8 |
| All of these | 31 | 35, 67; 35, 38, 47 | 51, 156; 50, 63, 109 | 104, 224; 106, 174, 188 |

| A replica's machine: median, 90%, most | No fault | Site lost | Liars |
|---|---|---|---|
| The replica, % of a core | 27, 34, 46 | 24, 33, 38 | 32, 38, 46 |
| - ordering | 14, 19, 23 | 13, 18, 21 | 23, 26, 34 |
| The whole machine, with the tunnel | 82, 97, 127 | 76, 92, 112 | 83, 96, 118 |
| Withheld by the host | 3.7, 35, 113 | 4.2, 44, 108 | 5.1, 45, 113 |
| Idle | 109, 134, 144 | 109, 140, 153 | 101, 137, 154 |
| UDP sends a second (median) | 1,135 | 934 | 2,498 |

The machines now mostly wait for the network. The last area, 8, had the machine whose host withheld the most. A replica of the smallest area took 0.17 to 0.27 cores.
