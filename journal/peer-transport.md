# Peer transport

## The problem

On the national network, 10x collapsed without a fault while the links were far from full. At 0.2% loss and 50 ms one loss-based TCP
connection carries about 0.8 MB/s, and each loss holds everything behind it for a round trip. Version 0.1.0 striped large messages over 8
extra connections with XOR parity, but votes and transfers still shared one. Parallel sets make that worse: every tick waits for 24
messages, so the tail of one-way delay becomes the median wait.

The links also had standby connections and four kinds of penalty, and no simulation ran them. Their budgets counted bytes and messages, so
two peers could stop finalization for 3 s with TLS `KeyUpdate` records at 7.5 MB/s.

## Both transports, measured

`crates/transport/examples/benchmark` ran on 7 separate 8-core virtual machines in sites of 2+2+2+1. Round trips were 10, 20, 25, 30, 40 and
50 ms, with up to 20% jitter and 0.05% to 0.2% loss, 150 Mbit/s between sites and a 1,500-byte MTU. Every 8 ms each replica sent each peer
one set and 4 short messages. Each run measured 12 s: 63,168 sets and 252,672 short messages. The transports alternated, and every run made is
listed. Striped TCP is `experiments/striped-tcp.patch`, without its compression, since sets are incompressible.

Cells are the one-way delay in ms at the worst replica, as p50 / p99 / p99.9 / max. The farthest pair has a floor of 25 ms plus jitter.

| Set | Transport | Votes | Sets | Sets missing 3 s later |
|---|---|---|---|---|
| 1.2 KB (1x) | QUIC | 22 / 31 / 33 / 38 | 23 / 31 / 34 / 40 | 0 |
| | | 22 / 31 / 33 / 77 | 23 / 32 / 34 / 36 | 0 |
| | | 22 / 30 / 32 / 44 | 23 / 30 / 33 / 73 | 0 |
| | TCP | 24 / 91 / 170 / 205 | 24 / 92 / 170 / 205 | 0 |
| | | 23 / 82 / 155 / 192 | 23 / 83 / 155 / 190 | 0 |
| | | 23 / 70 / 157 / 200 | 23 / 70 / 157 / 200 | 0 |
| 12 KB (10x) | QUIC | 23 / 31 / 34 / 42 | 25 / 33 / 36 / 64 | 0 |
| | | 22 / 31 / 38 / 51 | 24 / 32 / 39 / 49 | 0 |
| | | 23 / 31 / 33 / 44 | 25 / 32 / 35 / 44 | 0 |
| | TCP | 23 / 71 / 109 / 143 | 25 / 91 / 131 / 143 | 0 |
| | | 23 / 71 / 93 / 115 | 25 / 86 / 126 / 144 | 0 |
| | | 24 / 80 / 108 / 137 | 25 / 84 / 100 / 115 | 0 |
| 25 KB (20x), and a transfer | QUIC | 24 / 34 / 38 / 44 | 27 / 36 / 40 / 46 | 0 |
| | | 24 / 32 / 35 / 43 | 26 / 35 / 37 / 43 | 0 |
| | | 24 / 32 / 35 / 46 | 26 / 34 / 37 / 44 | 0 |
| | TCP | 29 / 174 / 325 / 397 | 86 / 1,461 / 1,961 / 2,016 | 1,295 |
| | | 25 / 153 / 328 / 400 | 86 / 1,833 / 1,916 / 1,972 | 1,063 |
| | | 26 / 146 / 283 / 355 | 109 / 4,041 / 4,149 / 4,164 | 133 |
| 32 KB, which fills the links | QUIC | 29 / 43 / 46 / 65 | 56 / 172 / 199 / 220 | 0 |
| 60 KB, twice their capacity | QUIC | 33 / 52 / 55 / 65 | 1,037 / 1,117 / 1,135 / 1,164 | 17,517 |
| | TCP | 33 / 8,090 / 8,634 / 8,692 | 1,404 / 8,040 / 8,184 / 8,192 | 52,142 |

The transfer was 1 MB every 256 ms over the 40 ms link. TCP was faster at its median (150 to 163 ms, against 191 to 206) and slower at its
worst (357 to 402, against 246 to 268).

The costs are similar. The busiest replica used 0.25 to 0.28 cores at 1x (TCP: 0.24 to 0.25) and 0.45 to 0.47 at 20x (0.48 to 0.49). At 1x
QUIC sends 22 Mbit/s against 14, because of its repeats. At 20x headers and parity add about 16% to the payload.

The aim of 0.15 cores for 9,000 sends and receives a second was missed. On loopback with a 2 ms tick (12,000 sends a second, on a busy
machine), QUIC used 0.39 to 0.48 cores and TCP 0.37 to 0.42. A profile put 70% in the kernel, about half of that in waking and switching
threads, so only fewer packets can lower it.

## Each mechanism by itself

One run each at 25 KB with the transfer, with one mechanism disabled.

| Disabled | Effect |
|---|---|
| Parity | Sets' p99 rises from 35 to 103 ms, and 6% fewer bytes are sent. |
| Repeats of short messages | Votes' p99.9 rises from 35 to 84 ms, and 2% fewer bytes are sent. |
| Priorities, with the smaller window for transfers | Votes' p99 rises from 32 to 83 ms. The transfer's median falls from 194 to 128 ms. |
| Tolerance of random loss (any loss shrinks the window) | Sets' p99 rises to 270 ms, and 34 of 47 transfers do not arrive. |
| Pacing | None, because that link had room. In virtual time, with a transfer that fills the link, p99 rises from under 30 to 40 ms. |

## Options and wrong guesses

- **QUIC streams** would have given retransmission for free. They were not built: their segments do not align with shards, so one loss erases
  two, and they retransmit stale data after an outage. Datagrams report no delivery, so the link has its own feedback.
- **A quinn `Controller`** has one window and one pacer, so a vote would wait behind a transfer, and after a partition for a backed-off probe.
  With feedback already in the link, two FAST TCP windows were simpler. Quinn's controller now only bounds memory.
- **`reed-solomon-simd`** was the first coder. It encodes 30 shards in 8 µs, but any repair took 640 to 810 µs, and its tables 16 ms. With
  reordering nearly every set is repaired, so a correct peer exceeded its budget, and sets took 180 ms. A Cauchy code whose first row is XOR
  takes 12 µs to encode and 6 µs for one repair.
- **Loss estimates** were the first suspect for those 180 ms, and were not the cause. The change stayed: the receiver counts a byte as lost only
  after a reordering delay.
- **MTU discovery** lost messages. Quinn took 1% random loss for a smaller MTU, and shards of the old length could then not be sent. A fixed
  1,232 bytes costs about 18% more packets than 1,452.
- **Measured processor time** as the budget would charge a correct peer for a preempted thread, so costs are fixed estimates. What mattered
  was to charge every byte that is not payload 20 times as much, and every frame. With those two charges removed, the flood tests decrypt
  7.7 MB of empty frames a second instead of under 0.75 MB.

## Known limits

- The base round trip is a minimum over 30 to 60 s. A link that stays saturated for longer slowly lengthens its queue. After a change to a
  route that is 40 ms longer, sets are limited to about 26 Mbit/s until the minimum follows. The runs above used 10 to 20 s.
- Competition with loss-based TCP was not measured. By the formula, a link keeps 128 KiB per queueing delay: 21 Mbit/s behind a 50 ms queue.
