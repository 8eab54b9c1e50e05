# The serial threads at 44x

## Problem

With 2 replicas paused at 44x, trains waited 1.2 to 5.5 s, against a target of 400 ms. Ordering was 88 to 93% busy and execution 76 to 83%, while a replica used 2.7 cores.

All figures below are from a 32-core AMD EPYC virtual machine that builds and tests kept at a load average of 50 to 190. Equal runs differed by up to 40%, so most pairs
**shared one core at the same time**, and compare CPU time. No run of a whole cluster had the machine to itself: its threads waited 20 to 45% of the time for a core.

## Where the time went

`perf` on 4 replicas for the 9 s of `pause_44x` at f11c5320, which ordered 1.17 of the 1.55 million inputs a second:

| Thread | Millicores | Largest parts |
|---|---|---|
| Ordering | 466 | The ledger about 42%, with 8% for decoding 5 copies of each path; the pool about 35% |
| Execution | 549 | The rules; the allocator 11%; reports |
| Monitor | 307 | The watcher 30%, the monitor 22%, hashing 16% |
| Relay | 86 | Routes and answers |
| Devices | 353 | |
| Snapshot | 71 | A quarter is page faults. |

Requests are a tenth of the inputs and over half of execution, at 4 to 5 µs each. In a test program, a load that misses the cache takes 180 ns here, and 9 ns with a prefetch.
So a request had about 15 unprefetched misses.

**The rules that changed after 17b849f0 cost nothing measurable.** In `execution_cost --load-factor 8`, a request took these ns, as the median of 3 alternating runs:

| | `tables` | `records` | `bitsets` | `relations` |
|---|---|---|---|---|
| 17b849f0 | 1,712 | 1,923 | 1,707 | 1,829 |
| f11c5320 | 1,687 | 2,068 | 1,703 | 1,836 |

That example's trains have short paths on a straight line and never wait, so it shows under half of a real request's cost.

`examples/replay_cost.rs` in `crates/execution` replays the archive of a real run, and prints digests of all answers and the final state. They stayed equal through every change, in all four implementations.
Its recordings were 32x, with 19% requests, and 12x with switch control.

## Each change by itself

| Change | Measurement | Before | After |
|---|---|---|---|
| **The ledger merges a tick's sets,** compares payloads while they are packed, and finds a slot's newest listing in an array | `ordering_cost 44`, s of CPU time, with the creation of its inputs | 33.0, 34.0, 37.2 | 24.4, 27.2, 28.0 |
| **A thread for the ledger** of ticks with 8,192 listings or more | The ordering thread while 2 replicas pause, % of a core. One run each. | 69 to 87 | 44 to 48, and 22 to 28 for the new one |
| **Prefetches between requests,** one level of pointers per step, with the rows under "What failed" that prepared them | The replay, ns per input: `tables`, `records`, `bitsets`, `relations` | 843, 1,097, 998, 1,127 | 636, 795, 720, 716 |
| Reused buffers for paths and replies, and a direct encoder of replies | The same | 634, 713, 754, 818 | 619, 663, 721, 764 |
| Switch reports are prefetched and hashed in lanes, and the monitor's and the watcher's switches are in arrays | The same with switch control | 538, 708, 537, 607 | 430, 609, 445, 492 |
| **No monitor thread** | The replay of `tables` and `records` on 2 cores, ns of CPU time | 602 to 663; 677 to 709 | 526 to 563; 572 to 588 |
| | The same, ns of real time | 548 to 592; 592 to 641 | 523 to 563; 571 to 587 |
| A checkpoint captures 8 bytes per block and flat paths, instead of cloning the monitor | Its pause at 32x, ms, with `tables` and `relations` | 15, 27, 49; 12, 13, 15 | 7, 8, 10; 11, 21, 23 |

Together, execution on one core went from 983, 1,173, 1,154 and 1,134 ns per input to 683, 763, 794 and 759, in one pair per implementation.
The last row is within the noise, and the job still takes 160 to 220 ms. Single pauses of 100 to 350 ms remain. The one that was profiled was spent in first accesses to pages.

**The ledger's batches are unchanged,** and a test compares them with a plain model. A payload has several valid encodings, so the table keeps the canonical one, and repacks a faulty owner's others.
Only an input that is older than its slot's newest is hashed, so a faulty owner still cannot lengthen a search. A malformed set is removed from the merged list afterwards, and costs no second pass.

**A ledger job only computes.** The node lends its listings, and stays at its tick until a poll takes the result, so the job acts like a later decision. A skip makes it obsolete.
The simulator does not use jobs. With a patch that gave every tick one of 0 to 0.6 ms, and each 200th one of 30 ms, 350 seeds had no wrong answer, loss or halt.
One missed the deadline by 98 ms, and waited 898 ms without the patch.

## What failed

- **Complete prefetches for 32 requests at once gained nothing:** 703 against 700 ns. That version also decoded a batch into one buffer, put the watchers and the tickets of `bitsets` into arrays, and prefetched
  line speeds and tickets. The same loads still missed. In the test program, a seventh of the prefetches of a burst had no effect once their pages were translated, so the processor probably drops them.
  Spread between the requests, the same prefetches gave the third row above.
- **The monitor's thread had stopped paying.** It was kept through most of this work, started from 256 requests while batches waited, and got prefetches of its own. But on another core the monitor and the watcher
  miss the layout and the replies again, and take 245 ns per input instead of 125. That is longer than the rules now take beside them.
- **A capture that exported each block at once** lengthened the pause from 12-16 to 26-27 ms, by its mispredicted branches.
- **Fat LTO with one codegen unit** changed execution by -3 to +4% and ordering by -5%, so it stays off.
- **The first ledger jobs needed two polls per tick,** which slows a replica whose polls are long because it catches up. The poll that applies a tick now begins the next job. That was not timed.

## What stands in the way

**Both targets are missed.** On a machine of its own, in 3 alternating runs, the longest wait at 44x fell from 872, 2,494 and 2,696 ms to 818, 624 and 855 ms. That compares 856320b6, which has the first and third
rows above, with dc4a8f33, which has all but the removal of the monitor's thread, and also other work on ticks, devices and returns. The generator's own lag of 200 to 330 ms counts in these waits.

At 44x ordering is now about 40% busy and execution 60 to 80%, and the machine is nearly full. A replica uses 2.6 cores, and the load generator 8.3. When the paused replicas return, all 7 run and 2 catch up. On the busy machine, execution then
fell 350 ms behind on the slowest replica, the window closed, and shed reports waited for their next period. A profile of the other replicas shows no new work at that time.
The profile is flat: no function has 5% of a replica, and the pool and the device table take 4 to 5 and 3 cache misses per input at about the prefetched cost.

At 64x the generator alone takes 11.6 cores and falls behind, and the replicas would need an estimated 25. That needs fewer inputs, such as one for a gateway's unchanged reports, or more machines.

| Further load, with 2 replicas paused, one run each | Longest wait |
|---|---|
| 12x with synchronized devices | 399 ms |
| 28x with synchronized devices | 2.8 s. A burst of 1.8 million inputs takes over 1 s to order. |
| 12x with switch control, and no pause | 104 ms. At 16x the generator's 77,906 controllers exceed the limit of 65,536. |

Not built: answering a report while its device's record is in the cache (2% of a replica, but it races with the relay thread), and packed payloads in the pool (0.3%).
