# The pace of ticks

## Problem

Ticks ran every 2 ms on one site, whatever the load. An idle replica took 0.66 cores and wrote 344 GB a day. Several windows are counted in ticks, so a
longer interval would stretch a rejoin, a key's activation, finality for observers, and the time for which a repaired liar counts as faulty.

## Options

| Option | Result |
|---|---|
| Start a tick when an input arrives | Not built. An input that reaches only some replicas skews their starts by a hop, and the bound needs 3d + σ ≤ 2Δ. |
| Skip tick numbers at a slow pace, so that all windows keep their duration | Not built. The stride would have to be agreed, which changes the protocol. |
| **Three intervals, agreed through heartbeats as before: 2 ms while a window may be open, 8 ms under load, 32 ms when idle** | Chosen |

In the simulator, 32,000 reports a second that begin in an idle cluster beside 2 liars wait at most 47 ms on one site and 117 ms on four, without the last hop. A replica
rejoins an idle cluster in 168 ms.

## What failed

- **A batch in every fourth tick,** so that logical time advances in an idle cluster. At 2 ms that quadrupled the batches of a lightly loaded cluster, and a replica with slow
  execution fell further behind. The owners now request a batch by their interval.
- **A test that passed by the phase of its workload.** After a needed replica resumes, the wait was 123 to 290 ms over 12 seeds, with and without pacing, against a limit of 200. The long ones had
  an input in a tick from which the replica abstains, which was listed again only after all timeouts. Listing it again at once gave 123 to 205 ms. If the outage has used up all
  32 open ticks and the resumed replica's votes decide none, a second latency remains: one later run took 266 ms.

## What a tick costs

Cores per replica, from the scheduler's statistics over 8 s, on a machine with a load average of 60 to 120. Each figure is one run.

| Idle | Process | Ordering thread | Its context switches a second |
|---|---|---|---|
| Ticks of 2 ms (b7aab04) | 0.66 | 0.59 | |
| Paced | 0.136 | 0.109 | 1,030 |
| Heartbeats in the packets of sets, and link feedback and QUIC's acknowledgements delayed until the next tick | 0.081 | 0.055 | 323 |

After pacing, signatures were only a tenth of the idle profile, and the kernel's packets and wake-ups 40%. So verification was left alone. The last row's changes were measured only together.

At 1x direct with trains in real time, the process took 0.71 cores at a median wait of 8.1 ms: 0.45 for devices, 0.18 for ordering, 0.04 for the log and 0.03 for execution.

- **Heartbeats with every set at any interval, and the clock synchronized separately,** also changed lossy and overloaded clusters. Five simulations near their limits then failed, without a trend: over 8 seeds of
  one, the longest wait was 258 to 527 ms with it and 238 to 718 ms without, against a limit of 500. Sharing is now confined to the pace of 8 ms and to idle clusters, where it pays.
- **Feedback every 40 ms on every link** failed the test of a flood of short messages, apparently because the link went down. It now waits that long only while under 2 KiB have arrived.
- **Not built:** sleeping 200 µs after each poll, to read several peers' packets per wake-up. Wake-ups are about half of the ordering thread at 1x, and it would add that delay to each of 3 rounds.

## Result

On a quiet 32-core machine, in 3 runs: 0.06 to 0.07 cores when idle. At 1x direct it was 0.89 to 0.96, and 0.77 to 0.82 with trains in real time, so **the target of 0.65 is missed.** The median waits were
9.3, 10.0 and 11.3 ms, the last on a starved host.

## The first inputs after an idle period

They see an I of 32 ms, which makes the bound on the wait 57 ms on one site and 136 ms on four.
