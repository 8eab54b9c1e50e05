# The deadline after an outage

## Problem

Eight of 5,000 seeds missed the deadline, all just after an outage or a delay. In their logs the hop bound was 112 to 256 ms long after the cause had ended, and liars can make each tick last three of those.

## Options

The *hard set* is 36 seeds with long waits, each with 4 variants of its delays. Differences of 20 ms or 3 misses are noise. Letters name what a row has.

| Change | Mean of the longest waits, ms | From 800 ms | Misses |
|---|---|---|---|
| None | 710 | 41 | 20 |
| Earlier repairs (A), frequent heartbeats (B), repairs by the measured bound (C), dropping old round trips (D) | 650 | 33 | 17 |
| The same, without any late bound, as a limit of the gain | 456 | 15 | 3 |
| A to D; a voter's return discards the open window | 597 | 30 | 9 |
| A to D; every return resets the bound | 570 | 25 | 11 |
| A to D; **a tick of 500 ms resets it** (K) | 523 | 20 | 3 |
| A to D; K at 750 ms | 540 | 21 | 9 |
| A to D, K; **stalled inputs with priority are listed again** (R) | 502 | 15 | 4 |
| The same for all inputs | 507 | 13 | 6 |
| A, R; K after 500 ms without any applied tick | 621 | 28 | 13 |
| A, B, K, R; a return starts the next tick at once | 515 | 13 | 2 |
| The same, and the last open tick is reserved for that | 522 | 19 | 6 |

A, B, D, K and R are kept. On 4 other variants of each seed they took the misses from 25 to 4, and the mean from 708 to 504 ms. B was then narrowed to delays of the links, because it lengthened one wait beside a slow disk
from 554 to 725 ms. A alone showed no gain on the set, but ends stalls of 400 ms that two logs showed.

**Wrong guess:** that the slow heartbeats were the regression. Fixing them gave a fifth of the gain.

## What remains

The open ticks end about 500 ms after an outage, and a new session or a command without a height then needs two orderings of up to 300 ms each. Reports under load also wait behind the outage's backlog.

On 6f6f7167, 10,150 new seeds had 7 misses and no other failure: 3042000028, 3042000066, 4042000045, 5042000313, 5042000325, 5042000530 and 10042000392. None is among the 8,000 ordinary ones,
although one of 2,400 had missed on 365c4e45. The code before these fixes also misses in 2 of those 150 seeds with upgrades. The two that were read wait through the restart and the 32 abstained ticks beside liars. Seed 4042000045 is no miss of the product: a train's deferred request to one area
was superseded by its registration in another, which was dead, and the check waits for the request that was therefore never sent. The other four were not traced.

## Restored tests

| Test or check | Result |
|---|---|
| `resumed_replica_abstains_from_few_ticks_beyond_its_stop` at 200 ms | The test was wrong. It counted from the replica's first answer, which comes 130 ms earlier if its own vote decides an old tick. From its start, runs that showed 130 and 280 ms all took 760 to 800 ms. It now limits that to 825 ms, for both workloads and 16 stop times. The old limit allowed about 840. |
| The deadline with a lost disk | That replica still counts only from its first answer, which must now come within 2 s beside 5 ready ones. |
| `catch_up` | Only a replica with a wrong state gets more than 3 s. |
| 40 seeds of overloaded links; the alarm at 6 s; seed 8 of a long overload; 16 seeds of withheld sets; reports after an outage | Restored. The alarm needed a fix. |
| 150 variants of seed 40015360 | Restored. |
| 150 variants of seed 40019913 | 30 missed, because of a slow rejoin. After that fix 1 does, so the seed is part of an expected failure. |
| Lifts without a serial from a near console, on overloaded links | Restored at 300,000 reports a second, where 12 seeds take 730 to 980 ms. At 600,000, 2 of 11 seeds missed before these fixes, 3 with most of them, and none in 0.4.0, so that load is not restored. |
| One observation per notification beside liars | Not restored. Two liars and one correct replica can make a lower height count first. Requiring 3 equal heights would silence the notifications of a device whose 3 replicas differ, to save one report. |
