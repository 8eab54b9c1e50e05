# On one core, requests waited over 1 s at the start of an overload

- **Found by:** A model's runs of `scripts/benchmark.py overload_17x`. **Mitigated:** 2 of 9 runs on a busy machine still exceeded 1 s.
- **Symptom:** Requests and changed reports waited 1.1 to 2.1 s in the first 3 s of the overload, against 0.56 to 0.95 s before the [changes for starved replicas](../starved-replicas.md).
- **Cause:** The device and execution threads had a third of ordering's weight. In the worst run a replica read 14x to 22x of the offered 34x before any throttling, so inputs waited in the sockets, which the pool does not see.
  Execution added about 700 ms. Requests pass reports in neither queue.
- **Fix:** The priorities apply only up to 262,144 devices per core. That is an estimate of what a quarter of a core can serve, and only 128,000 and 640,000 were run.
  Without any priorities, the attack beside a quarter of a core took 722, 716, 1,063, 724 and 644 ms, so smaller areas keep them.
- **Test:** `priority_is_lowered_only_on_few_and_lightly_loaded_cores` checks only the condition. No test in virtual time reproduces the bug.
- **Cost:** A starved replica with more devices per core loses ordering's priority. A smaller area whose devices send many times too often keeps the bug.
- **Remaining:** The listing window reacts late. In one trace it had room for a weight of 463,000, and 769,000 were in flight, because owners follow the fifth of 7 windows at twice the mean rate.

The runs below have 5 s before the step and 5 s after it. The machine's load average was 20 to 140, so single runs say little.
*Stricter window* means, under a lasting excess: the mean rate while sets queue, a size that falls with the oldest set's age, no peak and no discount for ballots. It is not in the product.

| Variant | Longest wait of a request, ms |
|---|---|
| Before the changes for starved replicas | 540; 2,166 at a load average of 126 |
| With the priorities | 1,154, 2,132 |
| The same, without checkpoints by input count | 767, 787, 1,251 |
| The same, without the peak, the discount, large sets and the exception for a draining backlog | 1,105 |
| The same, with the stricter window | 1,215 |
| Device threads at the normal priority | 1,137, 1,123 |
| The same, with the stricter window | 1,259, 487 |
| Device and execution threads at the normal priority | 1,041, 671, 1,084, 909, 706, 878 |
| The same, with the stricter window | 668, 492 |
| **The fix,** which includes the snapshot thread | 636, 859; 718 in the full scenario |

The 9 runs above are the 3 of the fix and the 6 with both threads at the normal priority. The ledger thread gets no jobs on one core.
