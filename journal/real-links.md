# A link for each device

## Problem

Every figure so far had perfect links between devices and replicas: a delay, but no rate, queue or loss. Behind an emulated radio with real TCP, a train got no session on GSM-R, and 150 trains
collapsed a cell of 1 Mbit/s. That emulation needed root and a network namespace per link, so it could not cover 20,000 trains, and the simulator had nothing like it.

## Options

| Option | Why, or why not |
|---|---|
| `tc`, or TUN interfaces | Real TCP, but it needs root, and is of no use to the simulator. It serves as the reference. |
| A proxy process | Three sockets per connection instead of one, and no way to lose a TCP packet. It would not know which waits to excuse. |
| Shaping the bytes of a stream | It omits headers, acknowledgements, handshakes and retransmissions, which are over half of the bytes up, and cause the collapse. |
| `smoltcp` at both ends | A real stack, but its shortest retransmission timeout is 1 s against Linux's 200 ms. Each lost packet would then miss the deadline. Not built. |
| **Packets in the load generator, and a small model of TCP** | Chosen. One crate without I/O, `link-model`, also runs in the simulator. Datagrams need no model beyond the link. |

A socket to the replica opens only when the emulated handshake reaches it, so the replica sees each byte at the right time. For datagrams, `DatagramSockets` gives each link one UDP socket for all
replicas, and a new port for each new address. No client sends datagrams yet, so only its tests use it.

## Comparison with Linux

The reference forwarded IPv4 packets between two TUN interfaces, through a tail-drop queue with the same parameters. Each row is one run, on a busy machine.

**Datagrams.** 300 of 77 to 1,230 bytes went in bursts over GSM-R to an echo server, with a lost call. The same 187 came back in both. Their arrival times differed by 12 ms at the median, and by at most 47.

**Streams.** Seven connections with CUBIC each sent 130 bytes every 2 s for 80 s, and got 350 back after 60 ms. Each cell has Linux, and then the model. `link-model/tests/kernel.rs` repeats the first four rows.

| Link | Median wait, ms | Longest | Bytes up | Bytes down |
|---|---|---|---|---|
| 64 kbit/s, 60 ms | 378; 363 | 583; 520 | 67,590; 66,590 | 128,498; 128,396 |
| 20 kbit/s, 600 ms | 1,460; 1,438 | 2,221; 1,987 | 67,650; 64,328 | 129,936; 127,540 |
| 14.4 kbit/s, 800 ms | 1,959; 1,941 | 2,785; 2,697 | 67,126; 66,484 | 127,984; 127,696 |
| 20 kbit/s, with a lost call | 1,809; 1,801 | 19,078; 18,427 | 72,474; 68,514 | 135,558; 137,298 |
| 512 kbit/s, 120 ms, 5% loss; 3 seeds of the model | 231; 207 | 976; 1,204 to 1,528 | 73,644; 69,502 to 71,868 | 144,554; 137,642 to 146,538 |

The model has no probe of a lost tail, pacing or receive window. A device's reset always reaches the replica, and a refused connection is noticed one round trip late.

## Wrong guesses

- The first version processed acknowledgements at their own times, but only when the caller polled. After a stall of the load thread they found newer packets in the queue, and counted as
  overflows: 2,086 of 10,775 packets on an idle link. Each send now runs the earlier events first.
- A train that asked for track 21 s ahead still braked twice an hour without any late answer, because it judged the distance by its current speed. It now allows for accelerating.
- A test of the streams stalled for ever, since the longest timeout of 120 s was a multiple of the gaps' period. Clients replace a connection long before that.

## Choices that no source gave

The queues of all links but GSM-R, the trackside link's 20 ms and 0.1% loss, and one lost call an hour. A "braking for lack of an answer" begins at the end of the permission, where the train has no
station stop and knows of no obstacle. Without radios, 4,000 trains had none in 30 s.
