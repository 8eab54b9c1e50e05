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
