# Load on one machine

## With a common admission order

[That change](overload.md) removed the self-sustaining backlog below, and left the ordering thread as the limit. One run each of 11 s with a pause, on
an otherwise idle machine:

| Load | Final inputs a second | Longest request and report, ms | Ordering, execution and devices, cores |
|---|---|---|---|
| 40x (the host withheld 221 s) | 0.6 to 1.3 million | 876; 4,594 | 0.65, 0.63, 0.55 |
| 50x | 0.5 to 1.3 million | Never ready | 0.67, 0.73, 0.62 |
| 56x | 0.5 to 1.3 million | 874; 8,141 | 0.72, 0.76, 0.64 |
| 64x | 0.2 to 0.4 million | Never ready | 0.86, 0.76, 0.78 |

Ordering's figure leaves out its waits for the threads that it starts, so it is probably saturated at about 1.1 million inputs a second. Its serial
work alone (selecting, packing, hashing and committing) would fill a core near 50x, where execution needs an estimated 0.8. So 64x needs the ledger
on threads of its own, and execution on more than one. Neither was built. A leader merges the sets once, where here all 7 replicas count 3.3 listings per input.

## With parallel sets: back at 32x

The target is 64x with every wait under 1 s while 2 replicas fail. **It is missed, and so is the 50x that ordering with a leader held.**
The only load that held was 32x, in one run, with the first change below. The three changes together were not run at 32x.

All runs are `scripts/benchmark.py --duration-s 9` with seed 1, on 32 virtual cores that also run the load generator. Each row is one run
and versions did not alternate, so small differences mean nothing. Runs with * are invalid, because the generator fell behind.

| Version | Case | p50 of requests, ms | Longest wait, ms | CPU time withheld by the host, s |
|---|---|---|---|---|
| Before (6 s runs) | `40x` | 352 | 5,101 | 2 |
| | `50x:pause` | 387 | 6,222 | 1 |
| 1. Listings counted on 4 threads | `32x:pause` | 80 | **238** | 10 |
| | `40x` | 426 | 6,349 | 9 |
| | `50x:pause` * | 496 | 8,506 | 11 |
| 2. Also pooling during that | `50x:pause` | | unfinished after 55 s | 39 |
| 3. Also one start slot per period | `50x:pause` * | 399 | 6,310 | 1 |
| A later version without the three | `32x:pause` | | unfinished after 35 s | 44 |
| | `36x:pause` | | not ready after 30 s | 63 |

### The bottleneck is a backlog that sustains itself

Every failed run with a timeline began its measurement with a backlog from start-up, when all devices open their sessions, and never
drained it. The pause added little. A backlog raises the cost of each input in two ways:

- **Listings.** Sharing should need 3 per input. A counter in the ledger showed 5 to 10. An input needs all 3 of its owners within one period,
  but each tick started at a new slot, the owners' budgets differed, and many sets were excluded (400 to 1,400 per run among the 5 unpaused owners).
  What an owner left out came up again only after the period had forgotten the other two listings.
- **Resends,** probably. Execution used 55 to 70% of a core while only 0.45 million inputs per period became final, and 54% at 32x for a million a second.
  Resends were not counted.

| Change | Gain by itself |
|---|---|
| 1 | The ordering thread fell from 86-89% of a core to 65-78%, which leaves out its waits for the other threads. No gain in the longest wait was shown. |
| 2 | `Pool::add_inputs` was a quarter of that thread, and now overlaps those waits. No gain was shown. |
| 3 | At 50x, final inputs per period under a backlog rose from about 0.45 to about 1.05 million (1.6 million a second are offered), and listings per input fell from about 6 to 5. The host withheld 39 s from the first run and 1 s from the second. Three more runs with the change and other settings, which lost 19 to 33 s, had 0.6 to 1.0 million. |

### What failed

| Tried | Longest wait at `50x:pause`, ms |
|---|---|
| With 1 and 2, an initial window of 400,000 inputs instead of 32,768 | 6,959. Start-up was shorter, but ended in the same backlog. |
| With 1 and 2, sharing starved reports too, and not taking over other owners' shares for 32 ticks after a backlog | 13,739 * |
| Both | 11,924 * |
| With all three, `min_hop_bound_us = 60000` | 10,280 *, and 5,285 * at 40x. Sets were excluded as often as before. |
| The same with the larger window | 6,631 |

The first guess, that the ordering thread's cost per input was the limit, cost two of the three changes. The disk was not the limit: I/O wait stayed under 5%.

### Distance from the limit

At 32x a replica used 2.7 cores, execution 54% of one, and a fifth to two fifths of the machine were idle. Execution alone would therefore end near 59x, if its cost is
linear. What holds is 54% of that. The next steps are to find why sets are excluded under a backlog, and to make a resent input cheap before it reaches
the pool and execution.

### Cost at 1x

The target of 1 core is missed. `direct` took 1.36 and 1.45 cores: ordering 0.59, devices 0.56, the log 0.09 and execution 0.06 in the first run.
Curve arithmetic is at least a quarter of ordering, and the device thread is mostly the kernel's TCP. An AVX-512 backend saved
about 12% of ordering, and was not kept. Even free signatures would not reach the target. System calls and wake-ups per tick are unchanged. Most of the rest is the cost of 500 ticks a second, whatever the load:

| One replica, over 8 s at the default 2 ms tick | Cores | Passed to `write`, per day | Written by the disk, per day |
|---|---|---|---|
| 1x | 1.45 | 320 GB | 530 GB |
| Nearly idle: 1 train and 100 sensors | 0.68 | 230 GB | 430 GB |

The last column is a seventh of the machine's `/proc/diskstats`. A larger `min_tick_interval_us` should lower all three, which was not measured.

## With a leader: from 30x to 50x

*This entry describes the leader-based ordering protocol of 0.1.0, which [parallel sets](../docs/design.md#agreement) replaced.*

### Problem

At 50x a backlog of 2 million reports never drained, and reports waited 13 s. A view's serial steps took over
600 ns per input, and execution 450 ns. No thread was fully busy, and the profile was flat.

### What the profile meant

- **A cache miss costs 40 to 100 ns here, even in a loop of independent loads.** The machines are virtual, so a
  miss in the address-translation cache walks two page tables. In a test program on a 192 MB table, independent
  loads took 21 ns each, and 9 ns with a prefetch instruction 32 steps ahead. All earlier "prefetching" was plain loads.
- **`malloc` was 7% of every thread**, all of it on one instruction: reading the next block of the free list. Blocks that
  another thread had freed, or that had been live for 2 s, were cold. Even a short-lived buffer got such a block.
- **Some views took twice as long as their neighbours.** The leader had found an input short of votes, and merged the
  sets again after each late one: up to four merges in one view.

### Each change by itself

Idle 32-core machine, alternating runs with seeds 1 to 3. Each row adds to the one above it. 30x without faults, for 6 s:

| Commit | Change | p50, ms | Longest wait, ms |
|---|---|---|---|
| `dedc058` | Before | 114, 81, 70 | 585, 346, 244 |
| `ecd9fa2` | The pool as one table; prefetch instructions; a train's last answer overwritten in place | 33, 33, 31 | 115, 89, 91 |
| `05782be` | Flat input lists, from the socket to the batch | 27, 27, 28 | 134, 103, 106 |
| `2a8bee3` | One merge per view | 27, 26, 26 | 66, 91, 77 |

The three parts of `ecd9fa2` were not separated. CPU time per input stayed at 1.6 µs in all four rows: faster views are
smaller, and a view's fixed cost then takes what was saved. At 50x with 2 crashes, the three rows together took the
longest wait from 13.0-13.5 s to 575, 1,033 and 983 ms.

The next changes were each switched off in turn. 50x for 12 s, with 2 replicas down for the middle 4 s. In the first two
rounds the host withheld 54 and 80 s of CPU time, and in the third 3 s.

| Variant | p50, ms | Longest wait, ms |
|---|---|---|
| With all three | 99, 88, 66 | 406, 553, 357 |
| Set limit of 131,072 instead of 400,000 | 201, 214, 85 | 4,820, 5,591, 376 |
| A checkpoint's copy on one thread instead of three | 86, 81, 71 | 886, 970, 320 |
| Merging on one thread instead of five (**chosen**) | 75, 73, 58 | 442, 389, 467 |

The larger limit and the parallel copy gain nothing on an undisturbed machine. They seem to decide whether a disturbance becomes a backlog,
but that rests on two rounds, and the 4,820 ms was also that machine's first run (see below).
Above the limit, selection rotates over the devices and ignores age, so the longest wait is about five times the median.
Below it, a backlog drains in order of age.

Decoding and hashing sets on 5 threads does pay. At 55x, p50 was 309, 102 and 73 ms with them, and 606, 614 and 598 ms without.

Not measured by themselves: keeping opens in their own half of the table, allocating a snapshot image once, and allowing
a leader with a large set a longer silence.

### What failed

- **Merging in ranges on 5 threads** should have saved a tenth of a view. It raised p50 in all three rounds. Each thread
  had to skip to its range through every set, and the parts were then copied. The cause was not isolated.
- **The pool as one table was no faster at first:** 396 against 439 ns per input in the ordering benchmark, within the noise of
  a busy machine. It trades sorting for three cache misses per input. It is also simpler, cannot grow, and remembers each
  slot's last final input exactly.
- **Measuring on a machine that returns free pages to its host.** There, one binary gave views of 68 and of 89 ms in two runs, and
  a checkpoint that reached new pages stalled execution for 2 s. At 50x a replica needs seconds to map its reserve, and a run that
  starts earlier measures the host. The figures above are from a machine that keeps its memory.
- **The first 50x run on a fresh machine.** At `7d2de0f` it took 4,642, 3,465 and 3,765 ms on three machines, and their later runs 399 to 638 ms. The
  guess was that the run starts before the reserve is mapped. It does not: on a fourth machine the reserve was complete about 4 s before the measurement,
  and the run still took 2,109 ms. Holding back readiness would gain nothing. That run began with a backlog from start-up, and the host withheld 35 s
  of CPU time. The second run lost 38 s and took 1,642 ms, and the third lost 3 s and took 762 ms.
- **Fat LTO with one codegen unit.** At 45x, in 4 alternating runs at `bbe0be2`, an input cost 1.47, 1.41, 1.42 and 1.37 µs with it, and 1.47, 1.49, 1.43
  and 1.41 µs without. The longest waits were 314 to 426 ms against 259 to 356 ms, and the build took 161 s instead of 65 s.

### Not built

- **Sending a set one view ahead**, without the inputs of the previous set. It would overlap two views. But an input that
  arrives between two replicas' sets gets split votes in both, which the leader takes for censorship, so the rules for
  waiting would have to change too.
- **Draining a backlog from where the last batch ended.** One correct replica with a stray input and 2 faulty ones could steer that position.

### Where the limit is now

55x held in three runs of four, and 60x in none of four. At 50x a view of 53,000 inputs takes 31 ms, of which building the sets and
merging them are 17. Executing it takes 22 ms. So ordering and execution both end near 2.3 million inputs a second, and by
then replicas and load generator use 27 of the 32 cores.

A checkpoint is the largest regular disturbance, and the disk is not its cause. In two rounds at 50x without faults, the longest wait of a second rose
from about 250 ms to 766 and 1,069 ms after a checkpoint, and to 928 and 1,049 ms with the data on a tmpfs. Without checkpoints it reached 601 and 659 ms.
In a first round, the host withheld 43 to 74 s of CPU time per run, and all three variants missed the deadline.

The hottest single instructions in `Pool::add_inputs` and `Executor::add_arrivals` are the prefetches themselves, with 38% and 82% of those
functions' samples. That suggests page-table walks, which a longer prefetch distance cannot hide.
