# The continental network

## Questions for separate machines

84 replicas with a tenth of the railway fill the 32-core machine: a lightly loaded replica takes 0.2 cores, and 56 of them beside one 1x cluster already made the load generator late.
So only more machines can answer these:

1. At full size, how long do trains wait that need no dead area, while one area really loses power, one is cut off and one is attacked?
2. With one core per replica, does an area among 12 carry 90% of the load of a cluster on its own?

The smallest cluster that answers them has one machine per replica, with a second core for its network tunnel, and 12 load machines of 4 cores. The second question needs 24.

## Traffic

| Problem | Change | Result |
|---|---|---|
| With 30 blocks per train, the plan left the last routes empty, and so whole areas | No density floor in a network | Each area's inputs follow its share of the blocks |
| 237 borders had 1.4 crossings a second in the polling model, at 5 times real speed | Up to 4 times the density on crossing routes | 6.2 a second on real replicas, so 1.2 in real time |
| Cologne in 3 areas had 95 to 105 crossings in 10 minutes | Search routes through borders first | About 300 in the model, with 99 to 100% of the distance. A higher density alone did nothing: its routes are too full. |

## Decisions

| Question | Options | Choice |
|---|---|---|
| Cutting an area off | Partition real machines; drop its devices' bytes in the generator | The generator. Areas exchange no messages, so only devices notice, and a load machine has devices of several areas. The earlier scenario isolated every device, which is a dead area. |
| What the clients permitted | A further stream for the checker; a monitor beside the recorder | The monitor. A train stays in one thread, so nothing has to be merged, and 7 million permissions a run need no disk. Its input cannot be checked again later. |
| Checking shares | Each alone; merged by area | By area, one per machine: 60 million inputs in under 20 s. Every share has dispatchers, so none can be checked alone. |

## Containment

`scenarios/continental.toml`, with the second area's machines losing power for 80 s. *Steal* is the share of a machine's time that its host withheld. Waits are the longest, in ms.

| Run | Within an area | Across a border | Attacked area | Cause of the longest |
|---|---|---|---|---|
| 501, 12 load machines, 2 cores per replica | 750 | 308 | 399 | A generator thread stalled for 517 ms when the dead area returned. |
| 501 without faults | 314 | 252 | | A load machine with 20% steal |
| 502, 4 cores in the attacked area, deferred recording | 1,164 | 933 | 1,198 | A correct replica there had 44% steal. The stall was still 575 ms. |
| 503, final | 544 | 508 | 558 | A correct replica of the attacked area had 18% steal. |
| 502, final | 298 | 186 | 178 | The area that was cut off had 21%, 9% and 8% steal, and exceeded 250 ms before any fault too. |
| 501, final | 229 | 176 | 205 | The attacked area had at most 3% steal. |

With 2 liars every other replica is needed, so one that its host deschedules is a third fault. That steal caused these waits is inferred from this table and not traced. The attacked area's load
on one 32-core machine waited at most 152 ms, and its syncs on the separate machines took under 40 ms. The tunnels took 0.85 cores of a replica's 2. Three machines with over 40% steal were replaced
before the final runs.

**The stall.** A thread that drives 45,000 sensors of the dead area also drives trains of its neighbours. The first guess was the wait recorder, which touched 1,600 old slots per sensor. Deferring
each wait gained nothing, since the profile then showed 200 MB of cleared pages, followed by the client's resends to 7 new connections. Deferring by device, with 48 threads instead of 12, gave 96 to 151 ms;
the two were not measured apart. A gateway that serves several areas from one thread has the client's part of this stall too.

**Other finds.** An input that a client's timer sent was written before it was recorded, which explains a false `order` violation in an overloaded run of Cologne; its full text was lost. Two fault-free handovers of 2 and
13 s fit a train under a yield order, which counted as waiting. Both are fixed.

## Capacity

Each of 12 equal areas had 20,000 trains and 300,000 sensors, and the rate rose by 8% every 3 s. The control was 12 separate clusters of that size, at once on the same machines, since machines differ more than
the target allows. An area's capacity is its last step before a wait over 1 s, and 0 if the first step had one.

| Seed | Network: mean, range | Separate clusters | Ratio | The area with 4 cores per machine |
|---|---|---|---|---|
| 601: before the day's savings per tick, on core 0, in steps of 7% from 6x | 5.9x, 0 to 12.6x | 8.0x, 0 to 14.5x | 74% | 12.6x against 14.5x |
| 602: on the last core, from 4.5x | 7.9x, 0 to 14.3x | 9.9x, 6.6x to 12.2x | 80% | 12.2x against 11.3x |
| 603: the same | 8.8x, 4.5x to 13.2x | 10.0x, 6.1x to 14.3x | 88% | 13.2x against 9.7x |

No history had a violation: 1.0 billion inputs in the networks, merged by area, and 0.9 billion in the clusters, by share. The network runs are invalid by the generator's rule, with lags of 4.3, 0.9 and 0.7 s, against
1.2, 0.2 and 0.1 s. Its network client and monitor cost more, so some of the gap may be the generator's.

The cause is not established. On two sampled replicas the CPU time of the first 15 s was within 10% of the control's. The one systematic difference found is the state: 220,000 idle sessions, each with the digest and the answer
of its open, made a snapshot 21 MB instead of 6 MB, and its thread about 1.7 times as costly. [The second series](#the-second-series) tried a smaller state, and load machines with more cores.

## A handover at a border

200 saturated junctions on four sites, where a round takes 50 ms. A section wholly beyond the border costs nothing. One with parts in two areas costs the round of its attempt.

## Cologne

On a quiet machine, commit `464f67ea` ran 272 trains for 600 s with line speeds, once: 10,717 km and 239 crossings in 3 areas, against 10,779 km in one, on other found routes. Neither had a violation, a collision,
a deadlock or a wait over 56 ms. Three earlier attempts shared their machine with builds or other benchmarks, and the load generator's lag made them invalid.

## The second series

### Questions and method, written before the runs

1. Does row 5 hold in 3 runs of 3 on machines with little steal, and do its long waits coincide with pauses of a machine?
2. Does row 6 hold with smaller snapshots and a load generator that keeps its schedule?
3. Do restarts on disks of 50 operations a second still cause waits of seconds? Only a hypervisor's limit covers every operation of a start.

The first two need the cluster above, with 6 cores per load machine. The third needs 7 more machines and 3 for its load, during the runs of the first.

**Selection of machines.** Each group of like machines in a site starts with spares. All run a half load on every core for 25 s. Those with the most steal are then given back, as many as there are spares, and the
others get their replicas in the order of their numbers. None is replaced later unless it is lost. Each row then has 3 runs, with the seeds 511 to 513 and 611 to 613. A real-time thread on each core logs when it wakes over 20 ms late.

A fourth question followed from the first two pairs, and got one further run: is the gap of row 6 gone if checkpoints are 60 s apart?

### Changes before the runs

| Change | Measured with | Before | After |
|---|---|---|---|
| Store only the layout tag for an open that shows no block | `execution_cost --load-factor 5 --idle-train-count 220000` on one core, 3 runs of each implementation | Snapshot of 21.1 MB in 154 to 217 ms; 274 to 326 MiB | 12.5 MB in 61 to 127 ms; 216 to 267 MiB |
| Prefetch sensors in a network's load generator | Its CPU time in 10 s, with 12 areas and 24,000 trains on a busy machine | 23.1, 24.1, 22.0 s | 21.7, 21.8, 22.0 s |
| Look for a recall only in the areas that a train needs | The same | 21.7, 21.8, 22.0 s | 22.3, 21.6, 21.8 s: no gain, so not kept |

Without idle trains the snapshot has 6.5 MB. An idle train still takes 27 bytes: its nonce, height and time, and its record in the rules. The generator of one cluster takes 10.3 s for the same load.
The rest of the difference is spread over more sockets, the monitor, and the network client's loops over all areas per request, none above 8% of the profile. The runs used `72603dfc` with both changes to the generator, and took 230 core-hours.

### Containment

**The selection did not work.** It left at most 2 replicas' machines above 0.5% of steal, yet under the real load about 40% of all machines had over 1.5%, some 20 to 37%, and those changed from run to run. So the load itself probably causes much of it.

| Run | Within an area, ms | Across a border | Crossings | Waits over 250 ms |
|---|---|---|---|---|
| 511 without faults | 344 | 318 | 782 | One second, in an area with 18% and 10% steal |
| 511 | 315 | 298 | 668 | In 21 seconds of the withholding and adaptive attacks, where 2 correct replicas had 24% steal. Two single seconds elsewhere. |
| 512 | 300 | 247 | 714 | When the dead area returned, in another area. In 2 seconds of the withholding, with up to 13% steal. Once before any fault. |
| 513 | 473 | 252 | 665 | The longest were on one load machine with 30% steal, before any fault. Four other areas had up to 344 ms after the last fault. The attacked area had 215 ms. |

All runs were valid, and 242 million inputs had no violation. **The guess that a machine pauses was wrong:** no real-time thread woke more than 120 ms late, and in run 511 the attacked area's replicas
had no delay over 35 ms in the seconds that were examined. Steal comes in short slices, so it can only act as a slower machine. That it causes the waits remains a correlation.

In run 512 an input of the dead area, scheduled 2 s after its restart, waited 2.2 s, which misses the deadline. That was not traced. Its recovery took 4.5 s, against 2.3 and 1.9 s in the other runs.

### Capacity

The workload was that of the first series, with 4 threads per load machine instead of 3. All runs were valid, with lags of at most 0.4 s, and 2.3 billion inputs had no violation.

| Seed | Network: mean, range | Separate clusters | Ratio | The area with 4 cores per machine |
|---|---|---|---|---|
| 611 | 5.3x, 0 to 13.2x | 9.3x, 5.2x to 13.2x | 56% | 10.5x against 11.3x |
| 612 | 5.4x, 0 to 8.3x | 8.2x, 4.9x to 12.2x | 66% | 8.3x against 9.0x |
| 613 | 6.4x, 0 to 11.3x | 9.5x, 4.9x to 12.2x | 68% | 11.3x against 11.3x |
| 614, with checkpoints 60 s apart | 7.3x, 0 to 14.3x | | | 11.3x |

**This is worse than the first series, so the generator's lag was not the cause.** The machines and the build differ too. Seven of the 36 areas missed the first step and count as 0, against no separate cluster.

Checkpoints explain a part. In the first 24 s of the ramps, 86 of the 144 seconds with a wait over 1 s began in the 3 s of each 8 in which checkpoints start, and run 614 had no such pattern.
On a sampled replica a checkpoint took 95 ms of a core that was already 70% busy, and wrote 13 to 17 MB. A backlog then makes a replica shed reports, which wait for a whole period.
Run 614 closed about half of the gap, but it is one run, and the controls differ by 1.3x among themselves.

The rest is not explained. A sampled replica had 38 device connections instead of 16, but as many packets and no more CPU time. The areas' loads differ from their mean by up to 7%.
The gap is small in the one area whose tunnel and replica have separate cores to run on. Not tried: 4 cores on every machine, a lower priority for the snapshot thread, and opening a session only when a train approaches an area.

### Limited disks

Two runs of 150 s say nothing about disks. Their 4,600 connection sets saturated the tunnels of the 3 load machines, one of which dropped 5 million packets, and inputs waited up to 48 s from the first second on. No answer was wrong.
[The final check](final-check.md) had already met that limit.

The third had 4 trains or 1,250 sensors per set, writes every 10 ms, and `draw_schedule.py --seed 513 --duration-s 440 --runner machine`. All 7 disks were limited throughout, and from 150 s on the replicas' machines lost 1% of the packets that they sent.
Power losses were emulated, and one `late_proposal` had no effect. 18,026,640 inputs had no violation, and the median wait was 250 ms.

| Episodes over 1 s | Longest waits | Cause |
|---|---|---|
| 3 | 6.3, 11.0, 6.2 s | Two replicas began to lie 2.3 to 2.6 s after two others had restarted with lost disks. Those did not vote until the liars were repaired, and in one case until the next crash had ended. |
| 11 | 1.0 to 2.4 s | Each overlapped a fault. In the three longest, 2 replicas failed within 0.5 s after 2 others had restarted. Not traced. |

A lost disk otherwise voted after 2.5 to 3.7 s, of which opening the directory took 1.4 to 2.6 s, while the harness allows 2 s. An intact directory opened in a median of 0.5 s.
