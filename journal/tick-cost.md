# The cost of a tick

## Problem

At full size a replica with a fiftieth of the load took 0.42 cores, and its ordering thread 2.2 ms per tick, or 8 ms under attack. Inputs were a small part of that.

## Method

Replica 2 of four sites at 0.2x through gateways, with ticks of 8 ms, in a network namespace whose MTU keeps datagrams at 1,232 bytes as between machines. Times are from the scheduler's statistics over 3 s, and
counts from a trace of the ordering thread's system calls over 1 s. The machine had a load average of 40 to 180, and the same program's times varied by a third between runs. So compared builds ran at the same time.

| Per tick and replica, before and after | No fault | At 1x | 2 crashed | 2 adaptive liars |
|---|---|---|---|---|
| Ordering thread, µs | 2,128, 2,216; 1,505, 1,585 | 2,229; 1,779 | 1,682; 1,309 | 4,004; 3,062 |
| Its context switches | 26; 18 | 24; 18 | 18; 16 | 43; 34 |
| Its system calls | 84; 56 | 81; 56 | 51; 37 | 102; 81 |
| Datagrams | 27; 18 | 36; 24 | 15; 11 | 83; 40 |
| Peer bytes, kB | 11.8; 6.7 | 20.3; 12.8 | 7.0; 5.0 | 71; 28 |
| Syncs | 1.0; 1.0 | 1.0; 1.0 | 1.0; 1.0 | 3.2; 2.7 |
| Median wait, ms | 49; 49 | 53; 54 | 63; 63 | 129; 119 |

The second build also has unrelated changes to the ledger and the device threads. Datagrams are counted from the lengths of the calls, which is a lower bound for large sets. The rate of ticks changed
during the runs with crashes, so their counts are about a tenth too low.

Before, a profile put 43% of the ordering thread in the kernel, 17% in Ed25519, 15% in QUIC, its cipher and the link, and 6% each in agreement and allocation. It was otherwise flat. The thread sleeps
between packets, so most of its code and data are out of the caches: Ed25519 took about twice as long as in a loop.

## Changes

| Change | Its own gain |
|---|---|
| **Redundancy only for 30 s after a loss.** Each short message was repeated after 2 ms, mostly alone. A copy now waits a quarter of a round trip for the next packet. | 27 to 18 datagrams, 11.8 to 6.7 kB, 25 to 17 context switches |
| **Tables of each key's multiples.** `[s]B - [k]A` is 74 additions, and is compared in compressed form. Whatever that does not accept goes to `ed25519-zebra`. | In a loop, 118 to 69 µs for 4 signatures, and 38 to 20 µs for one |
| **No attempt to send after each received packet,** and no address on single datagrams | 1,542 and 1,649 to 1,487 and 1,487 µs |
| **Connections on the heap.** Each poll copied empty slots of several KiB for handshakes. | 0.8% of the profile. With ticks of 16 ms: 1,828, 1,914 and 2,007 to 1,785, 1,899 and 1,930 µs, which is within the noise |
| **Yes votes and relays wait for outstanding echoes,** and repeated digests take one byte. These two were timed only together. | Attacked: 69 to 44 datagrams, 48 to 28 kB, 3.4 to 2.8 syncs, and 3,768 and 3,821 to 3,351 and 3,266 µs. The first alone: 163 to 128 yes votes in 128 simulated ticks |
| **A relay leaves with the first vote** | Attacked: 43.5 and 44.9 to 38.7 and 40.8 datagrams |

Their costs:

- The first loss after 30 s without one takes a retransmission. With 2 replicas crashed, the longest wait at 0.05% loss was 100 ms against 78, and at 0.5% it was 99 against 102, in one run each.
- A process that verifies over 256 signatures of each replica holds 2.9 MiB of tables. A signature that is invalid, or valid only by the cofactor, costs both verifications.

## What failed

These ran together, at one load.

| Variant | Cores | Datagrams | Context switches | Median wait, ms |
|---|---|---|---|---|
| Ticks of 16 ms | 0.231 | 18 | 19 | 54.5 |
| The same, sleeping 0.4 ms after a packet that caused nothing | 0.237 | 18 | 21 | 55.3 |
| Sleeping 1 ms | 0.227 | 18 | 18 | 56.3 |
| Ticks of 12.5 ms, and echoes and votes held up to 3 ms for the next set | 0.248 | 13 | 12 | 56.8 |
| The same, sleeping 0.4 ms | 0.237 | 13.5 | 13 | 57.1 |

- **Sleeping to read several packets at once** saves no wake-up. One round's packets arrive over more than a millisecond, and the sleep's end is a wake-up itself.
- **One packet per peer and tick** needs an interval of just over a hop, and adds the difference to two hops. A longer interval saves more for less latency, because it also saves signatures, syncs and answers.
- **Fat link-time optimization with one code generation unit** lowered the whole replica from 0.326 and 0.334 to 0.310 and 0.305 cores. It is not enabled: that meets no further target, and building both
  programs took 18 minutes of processor time, over 5 of them on one thread. `CARGO_PROFILE_RELEASE_LTO=fat CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1` enables it.
- **Large sets were expected to cost 30% of the ordering thread in packets.** At 44x, the kernel, QUIC and the cipher took 8%, and the ledger, the pool and packing 70%. Segmentation offload was already in use.
- **Messages of 35 distinct echoes** were calculated to cost 2.5 times their charge. Two liars' messages, with four choices of signers and digests, took 27 to 62 µs each with their step in a loop, and are charged 99 to 131 µs. Nothing was changed.

## What stands in the way

At full size, with the first changes and ticks of 16 ms, a replica of the smallest area took 0.17 to 0.27 cores, so **the target of 0.15 is missed.** Its ordering thread still took 2.2 ms per tick there, with twice the inputs in each.

A tick has three rounds to 6 peers, so 18 packets are the floor without added latency. Of the ordering thread's remaining time, the kernel takes 17% to send them, 14% to wake for the peers' and 4% to read those. QUIC and its cipher take 14%, and signatures 13%.

- **Deciding by votes that only the link authenticates** would halve the verifications. Not built: two liars' votes with invalid signatures would leave a decision that cannot be shown to peers or replayed from the log.
- **An own record layer with keys from the handshake** would save most of QUIC's share, by estimate a tenth of the ordering thread. Not built: that does not justify own cryptographic framing.
- **Waking only for the sockets that can complete a quorum.** Not built: three rounds overlap, and between them need nearly every distant peer's socket.
- An attacked tick needs three votes, since a set that 3 correct replicas echo can be notarized until the third round ends.
