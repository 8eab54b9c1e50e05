# From a process's start to its full participation

## The problem

The longest waits of the [final check](final-check.md), and both halts, followed a restart. A repaired liar looked like an old disk, a rejoin
took 128 ticks, and a start on a limited disk took seconds.

Harness figures are from 1x with 64 connection sets, on 8 cores of a machine with a load average of 30 to 75 from other work. Fault-free
waits were 2 to 3 times their usual length, so only large differences mean anything. Nothing here was measured on separate machines.

## Repaired liars

| Kind | What peers hold that the log lacks | Conflicts with the log |
|---|---|---|
| `equivocate` | All-yes or all-no votes in every ballot | The no votes |
| `partial_proposal` | Late no votes, at one peer | Yes |
| `false_input_sets`, `adaptive` | Votes for ballots 1 and 2, sent as the tick starts | Only in ticks in which its node has voted, so **not the last vote** |
| `late_proposal`, `flood`, `wrong_replies` | No valid vote | Not needed |

No single unlogged vote can be told from an old disk, since a correct process may sign any well-formed claim. So peers also show 8 votes from
the last 64 ticks, and a conflict with the log proves a lie.

Wrong guess: "any proof of a lie allows resuming". Peers keep a proof for ever, and the replica may have run correctly since and then got an old
disk. A lie therefore covers only 96 ticks, and the highest shown tick must be within them. The model check finds the violation if peers show
only the last vote. **A liar that signs only plausible votes, and logs none, still counts as a lost disk** until it has rejoined.

Two liars are repaired, and two others crash 0.3 s later for 3 s, with a 30 ms round trip. Longest wait in ms, one run each, two runs at a time:

| Version | `equivocate` | `adaptive` | `partial_proposal` | `false_input_sets` |
|---|---|---|---|---|
| Before | 6,819 | 6,741 | 5,727 | 7,457 |
| Shown lies alone | 4,317 | 1,271 | 1,389 | 2,175 |
| With everything below, and other work on repairs | 940 | 481 | 480 | 4,180; 822 when run alone |

The runs with 4,317 and 4,180 ms were short of processor time, judging by their median waits, and were not traced.

## The length of a rejoin

| Option | Verdict |
|---|---|
| Faster ticks while a peer rejoins | Not built. A liar can ask for ever, or ask only some replicas and so split their clocks. That needs a trigger from decided sets and a budget per peer, and 64 open ticks saturate 150 Mbit/s. |
| Declare the window's ticks void | Not built. A replica that continues from a period's end would need that state in the batch. |
| A horizon of 32 ticks | Not built. With 2 ms ticks, a replica with 64 ms syncs would never send a set in time. |
| **A limit of 32 ticks in memory** | Chosen. Only resuming depends on the logged horizon, which can reach further. Pretending to rejoin changes no pace. |

The limit alone broke 7 named schedules:

| Failure | Change |
|---|---|
| A replica 64 ms from a cluster with 2 ms ticks never sent a set in time: 4 s | The interval covers the farthest peer, up to 9 ms. |
| Slow and limited disks ran into the limit | The interval may reach 32 ms. That costs 14 ms of the longest wait at a 150 ms round trip. |
| A latency that suddenly grew 100 times left the ticks in bunches | The last 8 open ticks start at doubling distances. With 12, an attack at a 150 ms round trip reached them, and exceeded the bound by 8 ms. |
| A request flood on 100 Mbit/s: 150 to 197 ms instead of under 120 | The repair budget's burst fell from 2 MiB to 512 KiB. Six seeds then took 80 to 140 ms, against 82 to 145 at first. |
| Rolling restarts made a clear block `Unknown` | No process lived for 1 s, so logical time stopped after 999 batches. Longer stalls had hidden that. A new process now continues the ages that 3 peers state. |

Of simulator seeds 0 to 999, 2 missed the deadline before and none after. With a 50 ms round trip and a crash of 1 s, devices that reach only 3
replicas waited 4.0, 5.7 and 3.8 s before, and 3.0, 3.4 and 2.6 s after; 2.1 s in a run alone. In that run the links were up after 0.12 s,
the replica had skipped to a proven batch after 0.22 s, and it had passed its rejoin tick after 0.9 s, at a latency of about 190 ms.

**Catch-up from an empty disk with 2 liars did not clearly improve:** 1.1, 1.3 and 1.5 s before, 0.8, 0.9 and 2.9 s after, and in another pair 0.8 and
0.9 s before, 1.0 and 1.2 s after. In one trace the links took 0.1 s, a snapshot of 1.1 MB 0.5 s, and executing 8 s of batches 0.3 s. The guess is that new
links stay at their smallest window on a busy machine, and share it with those batches. 10x did not fit on the 8 cores.

## Disks with 50 operations a second

Operations at [ext4's costs](../docs/storage.md#slow-disks), from the code and from `strace`:

| Work | Before | After | Change |
|---|---|---|---|
| An intact start | 9, and 3 per segment: 27 to 39 | 6 | Marker files show whether a rename or an erasure may be unsynced. |
| A lost disk, until its nonce is sent | About 80 | 9 | The log thread creates the log while the replica catches up. |
| A fetched snapshot | Up to 1.4 s of pacing | No pacing | The replica cannot vote without it. |
| Pruning | 18 | 3 | The manifest fills one sector, and is overwritten. |
| A new segment | 39 | 24 | The same |
| The archive, per checkpoint | 5 to 8 commits | 1 | The log holds the later batches. The harness does not charge these syncs, so that gain is not measured. |

The log writes about 1 MB/s at 1x, which had cut the pacing gap of 512 KiB to half a second. It is now 1 MiB. These changes were measured only together.

| All 7 disks limited, 20 ms round trip | Before | After |
|---|---|---|
| Catch-up with an intact disk, ms | 1,052; 1,322; 2,958 | 624; 764; 1,083 |
| Longest wait when 2 others crash 0.1 to 0.3 s after that start, ms | 1,046; 2,407; 4,404 | 777; 957; 1,423 |
| Longest wait with 2 replicas down for 38 s, ms | 911 | 520 |
| Two corrupt disks, and 2 others crash 2.1 s after their start | A halt | 666 ms |
| Two wiped disks, and 2 others crash after 2.0 s, ms | Not run | 1,533; 973 |
| Two replicas flood with requests, ms | Not run | 932 |

One run with the changes also had a wait of 1,289 ms before any crash, which was not traced. A wiped replica needs 4 new segments and a checkpoint
within its first seconds, which take half of its disk's operations.

Not changed: a start still reads every segment, about 24 MB at 1x, which is slow after a power loss. Skipping the spare ones would halve that, but
would no longer detect a gap before a later write.

## The harness's start-up

It required every replica to be within 100 ms of the newest batch, which a distant one rarely is. It now waits for a fixed height. A scenario of 1 s with
a 300 ms round trip then took 10 s in all.
