# The tail of the simulator's waits

## Problem

With parallel sets, 150 of 100,800 fresh seeds missed the deadline. The protocol with leaders had missed it in 2 of 200,000, but on
networks of at most 20 ms, without loss.

Seeds with the national network and 2 faulty replicas, an eighth of all, have most of the tail: 19 of 2,000 missed, against 1 of 1,500 with
2 faulty replicas elsewhere. They are the *hard seeds* below. One ordering takes 200 to 280 ms there while liars force ballot 2, so a wait is
a recovery and up to 3 such orderings. No check, limit, workload or model of the simulator was changed.

## Results on fresh hard seeds

| Code | Seeds | From 500 ms | From 650 ms | From 800 ms | Misses |
|---|---|---|---|---|---|
| Before | 2,000 | 356 | 152 | 62 | 19 |
| With 1 to 4 | 2,000 | 223 | 85 | 26 | 4 |
| Also 5, 6, a first form of 7 and 8, and 32 open ticks | 2,000 | 189 | 59 | 17 | 3 |
| All but 11 and 12 | 2,500 | 132 | 32 | 9 | 3 |
| All but 12 | 1,300 | 83 | 22 | 4 | 0 |
| All, on the same seeds | 1,300 | 71 | 21 | 5 | 0 |
| All, on further seeds | 3,859 | 188 | 41 | 11 | 1, by 9 ms |

## Each change

Changes were compared on the slowest seeds of earlier runs, so figures compare only within one set. Cells are the mean of the seeds' longest
waits in ms, and the seeds from 800 ms on. A difference of 10 ms or 5 seeds is noise. Changes 2 to 7, 9 and 10 have tests in
`crates/simulator/tests/schedules/recovery.rs`.

| # | Cause | Change | Set | Without | With |
|---|---|---|---|---|---|
| 1 | With few samples, the high round trip was their maximum. | Always the third highest | A: 200 | Not run | 689, 50 |
| 2 | One outage excluded 100 sets, which doubled the hop bound for seconds if liars claimed to be far. | One extension per latency | A | About 689, 50 | 661, 42 |
| 3 | Each exchange of a recovery waited 4Δ, and only for the oldest tick. | Every Δ + 10 ms, for each overdue tick. Two special cases were deleted. | A | About 689, 50 | 652, 36 |
| 4 | A late echo split ballot 1 on a correct owner's set, which costs 2 more ballots. | It counts if a correct replica has certainly accepted. | A | 615, 39 | 605, 33 |
| 5 | After a pause, 3 old heartbeats set Δ to 256 ms. | No sample that spans a silence | 1,200 hard | 295, 13 | 287, 15, with 6 |
| 6 | A silent coordinator cost 2 timeouts and decided nothing, and some open tick always had one. | One timeout, then a vote by own evidence. Rotation per period. | 1,200 hard | See 5 | See 5 |
| 7 | A resumed replica abstained from all open ticks and a margin beyond, so recovery and the first ordering came in sequence. | The horizon is a latency ahead of the clock. | B: 292 | 571, 44 | 522, 28 |
| 8 | With liars that look healthy, abstained ticks were skipped only after 10 short ones. | On a stall or a short tick | B | 522, 28 | 511, 23 |
| 9 | A restarted device needed a failed open, an open and its input. | The session hint | B | 511, 23 | 473, 11 |
| 7 | The horizon's margin grew in every burst of applied ticks. | It follows the measured sync, and the ticks opened during it. | B | 473, 11 | 448, 4 |
| 10 | A returning replica timed the stall itself before it resumed. | A full window is a stall. | C: 183 | 547, 5 | 530, 5 |
| 11 | After 2, liars that claim to be near kept Δ too low for 6 latencies. | An extension adds a quarter, not an eighth. | D: 261 | 572, 14 | 553, 14 |
| 12 | Liars that are near keep the common Δ at 31 ms. The distant replica echoed by its own 47 ms, the others refused that as late, and one correct owner was excluded for seconds. | It echoes by the common Δ. | D, and 2 seeds of this class | 563, 16 | 538, 11 |

Change 12 took its 2 seeds from 2,762 and 1,026 ms to under 600, and is neutral on fresh ones. An attempt at a named schedule did not
reproduce the class, and showed a cost: 9% of one correct owner's sets were excluded there, instead of 2%.

## What did not help

| Option | Result |
|---|---|
| At most 32 open ticks, by itself | Set A: 703, 62. It removes the burst of repair traffic, but new inputs then wait for the recovery. |
| Extend the hop bound on every split tick | Set C: 534, 7 against 530, 5. A longer Δ removes ballot 3, but lengthens the 3Δ that liars can always force. |
| Vote no in ballot 3 at once, if ballot 1 is rejected | Early no votes of liars triggered it in every tick: 8.3 times the normal traffic, against 5.2. With 3 no votes as a condition, set C: 531, 6. |
| Vote no in ballot 2 at once, if ballot 1 is visibly split | Set C: 538, 12 |
| Send sets early relative to the third lowest hop bound, which liars cannot raise | 150 of set D: 549, 12 against 536, 6, with 2 more seeds in the first |
| A margin of twice the sync, whatever the window | A slow disk before a crash left 110 abstained ticks, and a miss. |

## Wrong guesses

- The traffic of 128 open ticks looked like the main cause. The device's 3 orderings were in 13 of the 16 slowest seeds.
- Faster repairs starved the request for certificates, which shares their budget, and a replica 10 s behind never caught up. A named test
  found it. That request now goes first, and ticks whose keys are unknown are not requested.

## Open

The misses are not at zero. Without changes 11 and 12, 3 of 2,500 fresh hard seeds missed, none of 1,500 with 2 faulty replicas on other networks,
and 2 of 1,841 unselected ones, both of the class that 12 fixed. These classes remain:

- A replica resumes with a horizon 60 ticks ahead, and only a client that reaches 3 replicas needs it. Nothing skips those ticks.
- A recovery needs ballot 4, and the device then needs 2 orderings.
- After links with 300 ms of delay recover, Δ stays at 256 ms for up to 400 ms.

The count of timing rules is about the same: 4 were deleted, and 5 added.

## The campaign after these changes

At `4fd4e3f`, seeds 20,000,000 to 20,099,999 had 17 deadline misses, and 20,000 seeds with changes from 1,020,000,000 had 5. No other check failed.
In 18 of the 22 a sensor waited, 9 had a client that was cut off from some replicas, 13 had the national network, and 20 followed an outage or a slow period.
One was traced to [reports that were set aside after an outage](overload.md), and 13 passed after that fix. In another, 5 replicas kept taking 20 ms per batch.
The other 8 were not traced.

At `ee2f009`, seeds 30,000,000 to 30,039,999 had one miss and no other failure: in 30,032,334 a dispatcher waited 1,285 ms. It was not traced.

**The search found a regression:** 49 of 1,296 climbs exceeded the bound, all on one site, at up to 74 ms. Liars claimed to be far away, and the interval
that a distant peer needs jumped from 2 to 9 ms. Without that rule none of 24 climbs failed, and none fails when the interval rises over 32 heartbeats.

That change made `resumed_replica_abstains_from_few_ticks_beyond_its_stop` wait 267 ms against its limit of 200. With 16 other stop times the old code exceeded
that limit 6 times, and the changed code 10 times: the wait is about 125 or 280 ms, depending on the phase. A replica that has applied no tick now takes the
distance at once, and the test passes unchanged. So it shows less than its name says, and the second mode is unexplained.

**The search still has one failure.** At `ee2f009`, 1 of 32 `slow_syncs` climbs (seed 60016) waited 245 ms against a bound of 219. Its strategy exceeds the
bound with 4 of 20 other seeds, at up to 266 ms. When all syncs rise from 0.5 to 20 ms, the ticks in flight reach the limit of 32 before the interval has
followed. Three correct replicas then double their interval and two do not, the clocks part by 10 ticks, and one tick takes about 115 ms longer. The search
of 13 core-hours without a failure was at `0db79e0`, before that limit existed. Not fixed: the doubling should depend on a value that all replicas share.

## A late report after an outage

At `a9d97a82`, a sensor of seed 2,031,171,061 waited 1,103 ms after an outage of 3.3 s, on the national network with 2 liars and 15,000 reports a second. The open ticks took 500 ms.
The outage's reports then left in batches of about 4,096 for 600 ms, and the sensor was answered with the last of them. No fix was made. Later changes
moved the seed's longest wait to 730 ms, and still later ones back to just over 1 s, so its test is an expected failure again. A named schedule with outages of 2 to 5 s reached at most 810 ms in 40 runs.
