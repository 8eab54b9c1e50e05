# BFT-SMaRt's peak, and the commands outside the request path

*The runs in this entry used the leader-based ordering protocol of 0.1.0, which [parallel sets](../docs/design.md#agreement) replaced.*

All runs are from the shared 32-core machine, at load averages of 13 to 100 including the runs themselves. [The figures of 0.1.0](figures-0.1.0.md) has the
final tables, for commit `7d2de0f`.

## Finding BFT-SMaRt's peak

The first comparison offered at most 64,000 requests a second, so it gave only a bound.

| Attempt | Result |
|---|---|
| Its own client library, 32 clients | At 32,000/s the clients used 13 cores, for 7 writes per request. They fell behind at 48,000/s. |
| A client that speaks its wire format and shares writes, as Vumara's gateways do | 1.5 cores at that load. 80,000/s held, with 696 ms, and 96,000/s took 1.3 s. |
| Warm-up of 6 to 16 s, with 16 to 256 clients and batches of 4,096 or 16,384 | Over 1 s from 24,000 to 64,000/s on. The JIT compiler still ran after 23 s, on the replica's 2 cores. |
| Warm-up of 46 s: 32 clients, batches of 4,096, a write per 4 ms | 785 ms at 80,000/s, 2.2 s at 96,000/s |
| **The same: 64 clients, batches of 16,384, a write per 8 ms** | 456 ms at 80,000/s, 2.1 s at 96,000/s |

Nonces, flow control and the leader timeout were set out of the way, and the collector was the parallel one. Its Netty threads take most of a
replica's time. Its client links have no TLS, which the documents had claimed.

Longest wait in ms, in run order. During rounds 1 to 3 and a part of round 4, a simulator process grew to 72 GB on the same machine.

| Round | BFT-SMaRt: 64,000/s | 72,000/s | 80,000/s | 88,000/s | Vumara: 20x | 25x | 28x | 30x |
|---|---|---|---|---|---|---|---|---|
| 1 | 278 | 1,117 | 1,428 | 3,946 | | 1,270 | 1,568 | 565 |
| 2 | 519 | 1,402 | 1,265 | 3,335 | | 406 | 4,126 | 419 |
| 3 | 139 | 1,083 | 1,571 | 4,235 | | 871 | 1,575 | 3,731 |
| 4 | 264 | 414 | 2,139 | | 175 | 293 | | 1,812 |
| 5 | 216 | 803 | 835 | 2,680 | 157 | 331 | | 2,593 |
| 6 | 559 | 1,271 | 2,628 | | 412 | 320 | | 1,883 |

A trial before round 1 gave 670 ms at 25x and 2,122 ms at 30x. Rounds 4 to 6 were added because no load had held in all of the first 3. BFT-SMaRt's
waits during its warm-up, up to 1.5 s, are not counted. Its steps last 5 s and Vumara's runs 10 s, which lets it carry a slight overload unnoticed.

## Other commands

`scripts/time_commands.py` showed one command far from the others: `layout check` on JSON took 0.20 s at 1x and 14 s at 50x. A profile had a
third of the time in page faults, and a quarter in the map of boundary names, where each lookup missed the cache several times.

| Change, at 50x | Before, s | After, s | Peak MiB |
|---|---|---|---|
| **JSON: try the neighbours of the previous boundary before the map, and copy no name** | 20.6, 18.4, 20.8 | 13.5, 8.1, 9.4 | 2,115 to 1,802 |
| Binary: find duplicate block names by sorting their hashes | 0.89, 0.49, 0.86 | 0.76, 0.72, 0.69 | Equal |

The second is within the noise, and was dropped. JSON still grows faster than its input, and a file in random order gains only the saved copies.
Not tried: building the layout while parsing, and skipping the two passes that only recognize the format.

Of 6 attempts at 50x, 3 were ended by a time limit before their history check. In the one that was examined, the busy machine could not carry the
full rate of start-up. One more ended with exit code 1, whose reason the script then discarded, so it is **not known** whether that
run was invalid, which the overload makes likely, or had a violation. Two attempts to repeat it did not get through start-up. The script now prints the reason.
