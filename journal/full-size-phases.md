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

## After: 3edd964e, three runs each

These were again other machines. Their hosts withheld a median of 13 to 31% of a core, and up to 134%, so they resemble the first ones. All runs were valid, and 170 million inputs had no violation.

| Case, ms | Limit | Target | Typical request | Slowest 1% | Longest wait | In half of the areas; 90%; the last, in the first run |
|---|---|---|---|---|---|---|
| No fault | 40 | 60; 100 | **76, 68, 77** | **216, 129, 287** | 364, 198, 918 | 226; 304; 364 |
| Every area loses a site | 50 | 1,000 | 88, 88, 91 | 195, 228, 350 | 545, 439, 897 | 337; 485; 545 |
| 2 liars in every area, and synchronized devices | 113 | 1,000 | 203, 214, 297 | 623, 528, 1,458 | **1,128,** 916, **4,132** | 509; 680; 1,128 |

| Phase in the first run, ms | Limit | No fault | Site lost | Liars | Liars, third run |
|---|---|---|---|---|---|
| Listing to echo | 10 | 15, 62; 15, 28, 38 | 29, 71; 30, 39, 44 | 19, 54; 23, 31, 39 | 25, 105; 30, 55, 104 |
| To the first vote | 10 | 12, 42; 12, 15, 19 | 13, 54; 14, 17, 20 | 13, 46; 13, 18, 19 | 14, 94; 17, 29, 38 |
| To its sync | 0.5 | 2.2, 49; 2.4, 5.8, 21 | 1.9, 23; 2.0, 4.2, 14 | 1.4, 19; 1.5, 3.7, 12 | 1.7, 38; 1.9, 8.0, 20 |
| To the batch | 10 | 12, 106; 12, 18, 27 | 15, 63; 16, 22, 31 | 86, 249; 91, 168, 182 | 129, 462; 157, 255, 384 |
| To the answers | 0.2 | 0.9, 25; 1.0, 2.2, 6.7 | 0.9, 12; 0.9, 2.0, 3.3 | 0.7, 11; 0.7, 1.5, 2.3 | 0.8, 32; 0.8, 3.3, 19 |
| All of these | 31 | 44, 205; 44, 75, 101 | 64, 170; 66, 89, 99 | 121, 340; 138, 225, 249 | 178, 630; 215, 359, 576 |

| A replica's machine: median, 90%, most | No fault | Site lost | Liars | Liars, third run |
|---|---|---|---|---|
| The replica, % of a core | 29, 38, 50 | 29, 34, 48 | 30, 37, 43 | 26, 33, 47 |
| - ordering | 17, 19, 25 | 16, 20, 24 | 20, 27, 32 | 17, 22, 34 |
| The whole machine, with the tunnel | 81, 94, 136 | 82, 96, 134 | 74, 92, 100 | 64, 79, 112 |
| Withheld by the host | 26, 75, 123 | 16, 53, 115 | 13, 66, 112 | 31, 100, 134 |
| Idle | 87, 117, 133 | 92, 129, 151 | 104, 131, 145 | 100, 134, 153 |
| Ordering runs or waits for a core, % of the time | 32, 55, 75 | 31, 48, 69 | 33, 49, 61 | 32, 54, 69 |
| The log waits for the disk | 6.9, 16, 23 | 5.5, 11, 26 | 8.4, 19, 26 | 8.7, 23, 27 |
| Tick interval; hop bound, ms (medians) | 16; 26 | 16; 27 | 32; 29 | 42; 44 |

**Why the last ones were last.** In the first run with liars, the largest area's waits doubled in the second in which a needed replica's host began to withhold 137% of its 2 cores.
In the third, the hosts of two needed replicas of the second largest area withheld 133 and 134%. Those machines then ran for under half of a core, of which the replica had 0.34 to 0.38, and their hop bound was at its limit of 112 ms.

**The three series had different machines, so they are no paired comparison.** One pair of runs with and without liars followed on the last machines. Its waits were lost, because the cluster was returned before anyone had noticed
that the results exceeded the size of a download. On the 40 machines whose files arrived, the median replica fell from 0.46 to 0.30 cores without faults, and from 0.42 to 0.24 beside liars.
Whether the changes after e34218f6 explain a part of the difference to its series is therefore unknown. [The one-machine cases](figures-0.5.0.md#at-the-limits) are paired, and show no such loss.

### Further, one run each

| Case | Result |
|---|---|
| All 84 replicas lose power for 1 s | The longest wait from an area's fifth start was **1.4 s,** within the allowance of 2 s. Including the outage, it was 1.7 s in half of the areas, and 2.4 s in the two largest. |
| The liars' case, with 54 restarts of trains and two `stop-all` | All 320 stops took effect, within 846 ms, and `stop-all` reached 20,000 trains within 666 ms. A request waited **1.5 s** in the second in which the liars began. |
| A ramp from 4 to 14 times the load | Requests waited at most 535 ms. Reports first exceeded 1 s at 4 times, where the ramp began, and reached 6.8 s at 14 times, in the largest area. The 6 smallest areas stayed under 1.6 s. All waits were normal 1 s after its end. |

An upgrade or a recovery at the peak was not run, because `machine` refuses both.

## What stands in the way

- **The deadline beside liars.** Liars make each tick use its timeouts and second ballots, which is 70% of its time, and those timeouts follow the slowest of 5 needed machines. One that runs for a third of the time takes ticks to 400 to 600 ms.
  A burst then needs several of them. A cheaper attacked tick would help less than fewer rounds in it, which changes the agreement.
- **The typical wait.** On quiet hosts it is within 1.5 times the limit. On these, the slowest 1% of ticks waited 49 ms for a sync and 106 ms for votes, on machines that were idle for 44% of their time.
- **A small area's 0.15 cores.** It took 0.20 to 0.36, including 0.003 for the thread that logs the trace. [Three rounds need 18 packets](tick-cost.md), and only a longer interval reduces them, which costs the typical wait.

## The last check

The question, written before the run: after the later changes of stalls, checkpoints, sessions and clients, does the full size still give no wrong answer, and keep the deadline while every area loses a site or has 2 liars?
It needs the same 96 machines.

| Case on 517f5515, ms | Seeds | Typical request | Slowest 1% | Longest wait | Inputs |
|---|---|---|---|---|---|
| Every area loses a site | 5101 | 77 | 162 | 482 | 29.9 million |
| 2 liars in every area, and synchronized devices | 5103 to 5105 | 161, 169, 181 | 315, 324, 389 | 581, 614, 688 | 74.3 million |

All four runs were valid, and their histories, merged by area, had no violation. The machines were not sampled, and nothing since 3edd964e aimed at these waits.
So the difference to its 4.1 s is probably the hosts', and that miss stays a known issue. The case without faults was not repeated.
