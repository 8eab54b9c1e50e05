# Restarts and catch-up under load

## Problem

Two cases on four sites missed their targets, and the fault margin is 0 while they last.

| Case | Figure | Target, ms | Before, on a dedicated machine | After, at `a998f9cb` |
|---|---|---|---|---|
| All 7 replicas lose power for 1 s at 10x | Longest wait from the fifth start | 1,000 | 2,851; 2,361; 2,671 | 882; 688; 851 |
| 2 replicas return after 5 s at 20x | Until they answer from a current batch | 1,500 | 5,347; 6,241; 3,897 | 2,261; 1,681; 2,397 |

The last column includes other work on ordering and execution. The figures below are single runs on 32 cores that other work shared, at a load average of 50 to 230. The runs had priority, but the speed of
execution still varied twofold. Temporary log lines gave the phases, which are steadier than the totals.

## Where the time went

Milliseconds from a process's start, as the median of the replicas. The traces "before" are from an incremental build, which is slower than a release.
The floors are estimates.

| Restart at 10x | Before | After, in 3 runs | Floor |
|---|---|---|---|
| The data directory is open | 688 | 33 to 43 | 30: 70 MB from the disk |
| The state is restored | 1,678 | 248 to 341 | 120: about 150 MB of new pages |
| It votes | 1,271 | 173 to 303 | 110: the handshake and the start-up rule, 3 round trips |
| The replay has ended | 1,756, after 20 batches | 585 to 778, after 42 to 72 | 2 ms per batch |
| The backlog of about 450,000 inputs is listed | 3,082 | 475 to 1,022 | 350 |
| Longest wait | 4,404; 3,330 with the release | 1,095; 1,035; 1,230 | About 550 |

Before, ordering admitted 94,000 inputs a second against a load of 320,000, and needed 1.5 s to raise that. The backlog then counted as an overload,
and 209,000 reports were shed. That was the extra period of the reports' waits.

| Catch-up at 20x | Before | After |
|---|---|---|
| Ordering runs | 1,107; 2,178 | 161; 163 |
| The fetch of a snapshot begins | 3,193; 3,453 | 254; 255 |
| Its 24 MB have arrived | 4,283; 4,580 | 977; 1,073 |
| It votes | 3,300; 4,640 | 985; 1,029 |
| It answers from a current batch | 5,895; 9,773 | 2,784; 2,910 |

## Changes

| Change | Its own effect | Cost |
|---|---|---|
| A layout with the cluster file's digest skips its validation and its second encoding. | 179 to 271 ms became 83 to 121, alternating. | None |
| The layout, the log and the snapshots load at once, and ordering does not wait for the layout. | Ordering starts 120 to 450 ms before the state is restored. | A wrong layout ends the process after its links have opened. |
| The log's segments are read ahead. | Reading 72 MB: 77 to 106 ms became 55 to 60, in a script. | None |
| The monitor and the watcher are restored beside the rules. | Not isolated. Restoring the watcher alone had taken 26 to 87 ms. | None |
| A checkpoint follows one input per device, and at least 500,000. | The longest replay at 10x is about 140 batches instead of 420. | From about 2x on, checkpoints are more frequent: at 10x every 2.6 s, at 62 ms of a core and 12 MB each. |
| The listing window starts at the inputs of 1 s. | With the five above, 4,404 ms became 1,364, and under 500 reports were shed. | A cluster that starts above its capacity can delay a request by that window once. |
| The first set sorts the backlog by slot. | 1,120 against 1,173 ms, and 978 against 1,225, which is within the noise. | One sort |
| A start applies the ticks that its log shows as applied while its links open. | The first inputs were listed after 212 to 302 ms in 3 runs, instead of 209 to 410 in 4. The gain grows with the position in the period. | 9 bytes of log per batch, and a new kind of record |
| After an outage, a set may list a 32nd of the devices at once. | The backlog was listed after 612 to 833 ms instead of 1,240 to 1,339, in 3 runs each. | One latency, if fewer than 3 owners have a backlog |
| A replay does not shrink the listing window, and batches from before the start are not decoded for the pool. | Not isolated | None |
| Answers begin directly after the replay, and not behind the queued batches. | In one trace that had taken 170 ms. | None |
| The choice of a snapshot uses the size of the batches, and does not wait for the first restore. | The fetch began 90 to 260 ms after ordering, instead of 400 to 530. One run waited 930 ms for a newer checkpoint. | None |
| Peers serve the interim certificates of large batches. | A period's batches came from 4 peers in 0.6 s, instead of from one in 1.5 s. | A third of the responses were duplicates. |
| A late chunk lowers a peer's window by one, and no longer halves it. | About 60 MB/s instead of 37 at the end of a transfer, which in the slower run still shared the links with batches | None measured |

## Wrong guesses and rejected options

- "Sensors skip a report because of receipts." The replicas shed them, so no client changed.
- Logging the served interim certificates failed the simulator's recovery check, which gives a recovery only the ticks after its last certificate. They are not logged.
- Deriving the applied ticks from the logged batches needs no new record. But a faulty peer can have a batch of a skipped period fetched, whose decisions are unconfirmed.
- Raising the limit for padded sets after an outage is not needed, because 3 large sets of one tick raise it.
- Skipping the decoding after every long skip would make a paused replica list the stale inputs in its sockets. Only a new process does it.
- Leaving out the memory reserve gained about 40 ms in 4 runs, within the noise. Zeroing pages takes 270 ms of processor time in a replica's first 300 ms.
- Not built: a checkpoint after every period, which would halve the longest replay, and double the cost above. A replay without the watcher and the
  leaves, for an estimated fifth of its time. Answers from the peers' results during a replay: the relay carries 20,000 a second, against a load of 640,000.

## What stands in the way

At `cf206a73` on the same machine, the restart took 917, 1,130 and 802 ms. The miss replayed 138 batches, which is nearly the most.
The catch-up took 4,766 and 2,992 ms.

**Execution.** A restart executes up to 900,000 inputs again and then the backlog, at 300 to 1,000 ns each on this machine. A returning replica at 20x
replays the checkpoint's age of 0.5 to 3.5 s and its own first second, while new batches take a third to half of that thread. The target needs about a
tenth, or a snapshot that is under 1 s old.

| Further case | Longest wait from the fifth start, or catch-up, ms | What limits it |
|---|---|---|
| 2x, trains on their own connections | 962 | Not traced. The replicas answered after 250 ms. |
| 10x with switch control | 1,861; 1,405 | The replay of 100 batches took 760 ms in the first run. |
| 10x, 5 replicas restart beside 2 adaptive liars | 1,657 | The open ticks took 700 ms, and the tick interval then stayed at 90 ms. |
| 20x | 4,081, and the load generator fell behind; 3,016 at `cf206a73` | In the first run the replay closed the listing window, which is fixed. The second was not traced. |
| 20x, 2 empty disks | 5,407 | 4 s of execution after the snapshot |

**An early resume.** In one catch-up, a replica with an intact disk had all 6 start answers while only 2 peers counted as live. It took the quorum
to be lacking, and resumed from its log, about 1 s before it had caught up. The answers had shown its log to be complete, so its votes were safe, but its
phase read `Voting` too early. The rule is unchanged. Requiring a heartbeat from each peer that has answered would probably prevent it.

Simulator seed 10000000316 has a fifth voter at a round trip of 150 ms, which took 0.75 s from the end of its partition until it voted. Its log shows it
applying one missing tick after 4 round trips, and resuming after a fifth. No change addresses that, although the seed now passes.
