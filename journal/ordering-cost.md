# The CPU cost of ordering

*The first part of this entry describes the leader-based ordering protocol of 0.1.0, which [parallel sets](../docs/design.md#agreement) replaced.*

## Problem

A view is serial: every replica builds a set, the leader merges the sets, and every replica verifies the
proposal. At 50x an input arrives every 625 ns, so those three steps together must take less than that, and
the waits grow as they approach it. The first version took 660 to 730 ns per input (`cargo run --release -p
vumara-consensus --example ordering_cost`, 16,000 inputs per batch, idle machine), and no 50x run finished
its start-up.

## Changes

| Change | Why | Effect |
|---|---|---|
| A 2-byte tag per device instead of a 12-byte version | The lookup was 14% of the profile: 38 MB of random accesses. | The lookup fell to under 2% of the profile. |
| Decode and hash the sets on up to 5 threads | While the leader works, 6 replicas are idle. | Not measured by itself. 40% of that pool's time is spinning. |
| Shard the pool | With 3 million inputs pending, each view scanned all of them to list 131,072, so a backlog drained more slowly than it grew. | This is what let 50x start. It is a failure mode that the benchmark above, which has no backlog, does not show. |
| The three together, with the faster signatures | | 3 alternating runs on an idle machine: 366-401 to 310-319 ns per input and replica, and 658-732 to 580-619 ns on the critical path. 50x went from never starting to a p50 of 410-610 ms. |
| Integers of 1 and 2 bytes without branches; building the batch beside the other work; pooling arrivals while waiting | Mispredictions and idle time on the critical path. | Within the noise of the busy machine on which they were tried (±30%). Kept on reasoning alone. |

## What failed

**Moving listed inputs out of the pool.** An input stays in its shard until it is final, so up to three
views visit it. A version that moved it to a list when it was listed, tagged notarized batches tentatively
and restored abandoned ones was no faster: 3.8-4.7 ms per set of 32,000 against 3.4-4.2 ms. The guess was
that the passes cost the time. The profile showed that the tag lookups do, since even 6 MB does not stay in a
cache that 7 replicas share, and the new version made as many. It was discarded.

**Overload at the voting path is not graceful.** At several times the capacity, memory stays bounded and
service returns when the load falls, but almost nothing is answered meanwhile: inputs are superseded before
their answers arrive. Reading less from the devices would not help directly, because replicas would then
read different connections and no input would get 3 votes.

## Later

The shards and tags were replaced by one table, and lists became flat: see [From 30x to 50x](load-on-one-machine.md). With that table, a cluster
at three times its capacity keeps ordering at close to that capacity.

# With parallel sets

Every replica now receives, logs and counts up to 7 listings per input. The first version collapsed at 20x on one machine (7.7 s), and did not
start at 40x. The runs on one machine below are single ones of 9 s, while other work kept its load average above 50.

| Change | Why | Effect |
|---|---|---|
| A table of listings with prefetching, instead of `hashbrown` | Two cache misses per listing were half of the ordering thread | With the next row: 20x went from 9.7 to 10.1 s to 0.43 s, and the ledger from 30% of the process to 5% |
| Only 3 owners list an unchanged report at first | 3.4 listings per input instead of 7 | Bytes to peers at 20x: 16 to 11 MB/s, while throughput rose. Not timed without the row above. |
| Only owners that have caught up take a share | A returning site was included, but its window let it list nothing | National network, 20x, longest wait after the return: 5,340 to 564 ms. The window's exemption for young sets came with it. |
| One tick per poll; the window's rate over 4 target latencies; sensors go first after 2 shed reports | Applying 4 ticks at once lengthened round trips and so Δ, to 240 ms. The window doubled after a stall. A slow owner's share starved. | National network, 40x offered: requests 1,758 to 766 ms, reports 27.7 to 3.3 s. Measured together. |

Tried and dropped at 40x offered, one run each: a target of 250 ms with bursts of 1.5 gave 1,392 ms for requests. Two runs with Δ limited to
70 ms were void: their load started while the previous run's replicas were still up, and the checker rightly reported the lost sessions.

Not tried: logging each distinct input once with a mask, and moving the pool and the ledger to a thread of their own. At its limit the ordering
thread is the bottleneck, and about 30% of it is the kernel's cost per packet.

# Without threads

## Problem

At 32x, `b7aab04` took 40% more processor time per input than the leader-based `1e265c6`. Ordering cost 720 ns per input, against a floor of about 150.

**A profile hid the largest part.** The ledger started 12 threads for each large tick. Most lived for less than a sampling period, so `perf` missed them: at 16x it counted
1.46 cores per replica, while the kernel counted 1.94 for the costliest. In isolation those threads more than doubled the ledger's time. `1e265c6` itself was not profiled again.

## Each change by itself

A test that `examples/ordering_cost.rs` has since replaced had 2 million devices and ticks of 9,600 inputs, an eighth of them requests. These are
ns of processor time per input, in 3 alternating runs at a load average near 90. The first two changes touch separate columns.

| Version | Pool | Ledger |
|---|---|---|
| Before | 97, 73, 93 | 602, 577, 550 |
| Before, on one processor and so without threads (one run) | 76 | 262 |
| A slot's flags in its entry, and queues with a summary level | 73, 67, 67 | |
| One table on the ordering thread, sorting keys instead of inputs, and a faster choice of column widths | | 167, 147, 142 |
| And headers compared as words, with a second prefetch | 61, 70, 71 | 138, 148, 145 |

**The last row gained nothing measurable here.** It was written for a stall in a profile of real replicas, where the ledger went from 77 to 69 millicores in single runs.
There the same code takes 120 to 170 ns per input without its decoding, since other threads empty the caches.

| Change | Measurement |
|---|---|
| Ticks of 24 ms instead of 8 at 16x | 1.99 instead of 2.38 µs per input, and a median wait of 44 instead of 28 ms. One pair of runs on a busy machine. The interval now follows the rate of inputs. |
| Requests count by their packed length | See below. Measuring them is one more pass over each listed path. |

**Requests could not drain.** A set may have twice the packed bytes of recent ones, but the pool counted requests unpacked, which is about 3 times as long. That has a fixed point, which
notifications reached by adding requests. At `32x:pause`, the median request then waited 0.9 to 1.5 s and reports up to 17 s, on half-idle processors. A trace of every sixth
set found it: their size was constant while the window had room. With the fix and the longer ticks, the same cases gave medians of 203 and 52 ms.

## Results

A quiet 32-core machine, 9 s per run, seeds 44 to 46. Each row is **one run**, except the first. `b7aab04` ran with its own load generator, which has no notifications.
At the default speed of 5, notifications raise the requests to 2.5 times that generator's.

| Case | Speed of trains | µs per input | Cores | Longest wait, ms |
|---|---|---|---|---|
| `32x:pause`, `b7aab04` | 5 | 2.44; 2.29 | 2.65; 2.49 | 415; 266 |
| `32x:pause` | 5 | 2.00 | 2.39 | **4,653** |
| `32x:pause` | 1 | 1.80 | 1.90 | 254 |
| `48x:pause` | 1 | 1.61 | 2.54 | **4,337** |
| `64x:pause` | 1 | | | **The cluster did not become ready** |

With one core per replica, a ramp kept the deadline up to 16x at speed 5, and up to 18x at speed 1. `b7aab04` reached 17.6x on another such machine.
**So half the time per input, 64x and twice the capacity are all missed.** During the start-up at 64x, the execution threads averaged 0.94 cores, ordering 0.54 and the device threads 0.48, so execution is the limit there.
On one core, the three take about a third each. An overloaded core answers 21.5x, so the ramp ends before the processor does, which was not traced.

## Considered, and not built

| Option | Why not |
|---|---|
| Persistent ledger threads | The whole ordering thread takes half of a core at 64x. |
| A payload sent once | It adds a hop and a fallback. Decoding all 7 listings of each request is under 2% of a replica. |
| 5 listings per request at any load | An estimated 1.5% of a replica, and it delays a device that reaches only 3 replicas. |
| Listings indexed by device instead of by hash | A faulty owner could make chains of 128 listings per slot. |
| Forgetting matched inputs before the period ends | Ticks that are open at an upgrade must give the same batches, so both rules would stay. |
