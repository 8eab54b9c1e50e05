# The cost of an input on the device and execution threads

## Problem

A directly connected input cost the device thread 12 µs, and any input cost execution 400 ns. Notifications then raised the load generator's requests from 2,000 to
5,100 a second per 1x, and a stop of all trains became a burst of 4,000 notifications, requests and answers.

All figures are from a 32-core AMD EPYC with a load average of 60 to 100. Equal runs differed by up to 30%, so the shares in a profile are more reliable than the times.

## Execution

`cargo run --release -p vumara-execution --example execution_cost -- --load-factor 16`, with `tables`. Three alternating runs of two rounds each, in ns on the execution thread:

| Version | Per request | Per report | Per input of the mix |
|---|---|---|---|
| Notifications in a second pass over the batch | 2,247 to 2,867 | 95 to 119 | 244 to 300 |
| And BLAKE3 in 16 lanes | 2,012 to 2,803 | 89 to 142 | 204 to 301 |
| **And notifications derived after each call of the rules** | 1,546 to 2,182 | 73 to 117 | 171 to 245 |
| The same without notifications | 1,393 to 2,288 | 75 to 115 | 152 to 248 |

- **Lanes.** A request needs three short hashes: its digest, its leaf and a Merkle node. The `blake3` crate hashes a short message as one dependent chain. Alone, as the least of 200 passes, the
  lanes took 19, 33 and 48 ns instead of 79, 172 and 270 for 64, 100 and 170 bytes.
- **The second pass was a wrong guess.** It kept the notifier apart from the state, and an unchanged reply seemed to cost one hash. But in a batch of 20,000 inputs every reply had left the cache, and a
  changed one was decoded again. It took 22% of the execution threads at 12x. Inline, with the monitor's table of holders instead of its own, it took about 10% at 8x.
- Encoding a grouped decision without branches, with its answer prefetched, was part of the commit of the lanes. Its share of the device thread was 9.5% before and 2% after, in profiles of different loads.
- Prefetching 12, 32 or 96 requests at a time took 1,749 to 2,440, 1,234 to 2,302 and 1,299 to 2,324 ns per request, in 4 alternating runs. It stays at 32.

What remains at 8x, as shares of the execution threads: the rules' requests 30%, the monitor 12%, routes 11%, notifications 10%, decoding the batch 6%, hashing 4%. Most of it waits for memory.

## The device thread with direct connections

At 1x, 84% of the thread is in the kernel. Writes take 59%, of which 39 points are the loopback's delivery to the load generator. Reads take 18%, and half of that is the
acknowledgement that TCP sends during a read, probably because it has two small unanswered segments.

One run each of `scripts/benchmark.py direct stop_all`:

| Device threads | Poll interval, µs | Their cores | Wake-ups per second | `stop-all`: median, longest, ms |
|---|---|---|---|---|
| 1 | 200 | 0.44 | 1,292 | 311, 416 |
| **1** | **1,000** | 0.42 | 823 | 332, 513 |
| 2 | 1,000 | 0.49 | 1,545 | 191, 305 |
| 4 | 1,000 | 0.56 | 3,328 | 182, 251 |

More threads halve the burst, and cost CPU time in every tick. So the default stays one thread, which spreads 512 or more writes over up to 4 temporary ones. In two alternating runs,
`stop-all` took a median of 305 and 283 ms without that, and 207 and 205 ms with it. The longest fell from 452 and 334 to 339 and 257 ms, and a replica's cores were equal.

One poll interval of 1 ms also replaced the rule that chose between 0.2 and 1 ms by the kind of traffic.

## Not built

| Idea | Why not |
|---|---|
| `io_uring` | Entering system calls, looking up descriptors and `epoll` are about 13% of the thread, which bounds the gain at 0.05 cores. It needs `unsafe`, and a second path where it is forbidden. |
| Another congestion control than the machine's BBR | BBR was 1.2% of the thread. |
| Holding the acknowledgements of unchanged reports, to merge writes | It would halve the writes at 20 ms, and triple the median wait of a report. |
| Skipping the tag of a report that will be shed | A replica sheds on arrival only with a second of traffic in its queues. Since receipts, clients skip those reports before they are sent. |
| No notification for the block that a train enters itself, which causes two thirds of the repetitions | An obstacle in that block looks the same. |
| A smaller snapshot | It has 20 bytes per device, so 14 GB a day at 1x with an interval of 8 s. The interval is the larger lever, and it lengthens a restart. |
