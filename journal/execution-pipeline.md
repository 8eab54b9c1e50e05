# A pipeline for large batches, and the capacity

*[The monitor's thread was later removed](serial-threads.md#what-failed).*

## Problem

With notifications, one core carried 13 to 16x instead of `b7aab04`'s 14 to 21x, and `32x:pause` waited for seconds. [Occupations](occupations.md) removed a quarter of the requests, and it still waited 6 s.

A sample of each thread's time per second showed why. The busiest execution thread was at 94 to 100%, while the answered load fell to 9x. A request costs that thread about 3.5 µs, and a report
0.15. Only reports can be shed, so a small excess of requests removes most reports. On one core the profile was flat: a third each for ordering, execution and devices.

## Changes

Millicores are per replica, from `perf` at `one_core_12x` on a busy machine, one run each. They vary by about 15%, and a full core inflates all of them.

| Change | Its own effect |
|---|---|
| Prefetch instructions in all four implementations and the monitor, and a direct decoder for `Move` | The stage of the rules: 124 to 89 millicores. `records` and `relations` had no prefetch, and their share fell from 63 to 35. |
| Leaves are hashed in the cache, and batches without opens skip the search for failed ones | Hashing and answering: 49 to 31, which includes the fewer requests |
| Arrivals during a batch are checked against the session, and not all kept in a tree | The relay thread: 21 to under 4 |
| Device sockets are read up to 16 ms apart, by the load | `recv`: 62 to 42. The cost per queued segment remains. |
| 5 listings per request, and ticks of 1 ms per 10,000 listings instead of 16,000 | Bytes to peers: 143 to 93 MB in 12 s, which includes the fewer requests. The two were not separated. |
| The pool reads a listed entry once instead of three times | `list_inputs` in `examples/ordering_cost.rs`: 3,607 to 3,730 samples before, and 2,346 to 2,746 after, in 3 alternating runs |
| The ledger prefetches a listing only if its hash matches | There, 9,353 to 11,917 samples before, and 8,770 to 9,806 after: within the noise |
| A hash map for a block's first watcher | It replaces 11 millicores of tree searches. Its gain was not measured. |
| **The monitor, the watcher and the stored answers follow the rules on a second thread,** and the relay thread answers a batch during the next | With all rows above, the busiest execution thread at 32x fell from 94-100% to 40-86%. The two were not separated. |

Both threads are used only with several cores: the first from 1,536 requests on, and the second while batches of 4,096 inputs wait. The results do not depend on them.

## Result

A quiet 32-core machine, 3 alternating runs. The ramp ended at 22.5x.

| | Before (other runs) | After | `b7aab04` |
|---|---|---|---|
| Capacity on one core | 14x, 16x, 13x | 16.9x, 20.5x, 22.5x | 16.9x, 20.5x, 22.5x |
| `32x:pause`, longest wait, ms | 2,473, 2,570, 4,393 | 431, 399, 405 | 467, 302, 294 |
| Its µs per input | 2.07, 2.08, 2.10 | 2.05, 1.84, 1.81 | 2.44, 2.35, 2.39 |

**Twice the capacity, half the time per input and 250 ms are missed.** At 32x ordering is now the busiest thread, with 55 to 99%, and the machine has only 4 to 17 idle cores. The hottest
instructions are the prefetches, which wait for address translations: each input visits 4 pages in the pool, 1 in the ledger and 3 in execution. About a fifth of a core is the kernel's
cost per packet. Halving the rest needs fewer inputs, such as one per gateway and tick for its unchanged reports.

## What failed

- **The ledger's table in order of devices** ([patch](../experiments/listings-by-device.patch)) took 27% fewer samples in the example, where a device has one input per period. Real trains have three.
  Its first version filled whole ranges and then probed linearly, so an overload collapsed to 2x, with requests waiting 16 s. With double hashing it still took 105 millicores in an overload, against 59 at a lower load before.
- **Buckets of one cache line,** compared without branches, were no faster in two runs. The compiler did not vectorize the comparison, and the translation dominates anyway.

## The device thread at 1x direct

It stays at about half a core, of which `send` is 324 millicores and `recv` 93, so **0.65 cores are missed.** These were not built:

| Idea | Why not |
|---|---|
| 2 of the 7 replicas hold an unchanged report's acknowledgement until their next write | An estimated 0.055 cores. With 2 faults the wait would follow the slowest of 3 replicas, and the longest wait has little margin. |
| 4 replicas hold it for 30 ms | An estimated 0.07 cores, at a longer median wait |
| Avoid TCP's acknowledgement during a read, which is 0.04 cores | The kernel sends it after two small segments, and no socket option prevents that. |
