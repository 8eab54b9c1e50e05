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

With the real client on 20 kbit/s and 600 ms, a decision took 2,342 bytes in 27 packets up and 3,298 in 18 down behind Linux. The harness gave 2,271 in 24, and 3,366 in 18, in a run without a collapse.

## Cost

4,000 trains with a radio each raised the load generator's CPU time from 1.8 to 2.3 cores. The model alone carried 60 s of 20,000 links with 5 datagrams each way every 2 s in 2.4 s, and one process
served 19,000 UDP sockets. With streams, a train needs 7 descriptors per area at its start, so 20,000 trains in 12 areas cannot run yet.

## The client of 0.5.0 on these links

Scenarios are in `scenarios/radio`. The runs had the devices' protocol and the ordering of 0.5.0, on 32 cores with a load average of 50 to 170. That inflates waits by some 100 ms, and made one run of
`shared_cell` and both of `network_start` invalid through the generator's lag. Where there are two figures, the first is from a run before the fix of false overflows below.

| Scenario | Target | Result |
|---|---|---|
| `gsm_r_attack` | 99% within 3.5 s, all within 8 s, no braking | No session in 174 s |
| The same with 10 trains on 64 kbit/s, among 400 | | p99 4.6 s, longest 7.0 s, no braking |
| `decision_bytes`, GSM-R | 400 bytes up, 650 down | No permission for any of 5 trains |
| The same, 20 kbit/s | | 2,271 and 3,366 in 30 s. In a run of 60 s a train waited 66 s, and the mean was 3,792 and 6,332. |
| `network_start`, 64 kbit/s | A first permission within 3 s | Up to 22 s; 57 s. Behind Linux it was 43 and 51 s. |
| The same, 3 trains in an FRMCS cell | 3 s | Up to 4.3 s; 7.8 s |
| The same, GSM-R | 15 s | None in 90 s |
| `shared_cell` | A longest wait of 1 s | 95; 137 of 150 trains never start. Waits reach 69; 72 s. |
| `all_links` | | Metro: p99 946 ms. FRMCS: 94 of 240 never start. GSM-R: none starts. |
| The same, 30 sensors on 64 kbit/s | 1 s | Median 3.7 s, longest 49 s. An acknowledgement takes 852 bytes up and 1,130 down. |
| 4,000 trains, each alone in an FRMCS cell | 1 s | p99 299 ms, longest 993 ms; 1,690 bytes up and 3,417 down |

The trains of one load thread share a client, and so its certified heights and its limits on dialling. A real train's start can take a probe more.

## Floods

Two replicas that each send 10 times the rate of GSM-R keep its queue full, so an answer is lost or takes over 4 s. If the gateway limits each source to a fifth of the rate, with a burst of 1,200 bytes,
no answer is lost, but the two bursts delay one by up to 4 s (`flood_fills_the_link_unless_*`). That fits the limit of 8 s, but not 99% within 3.5 s. For that, the gateway must allow a smaller burst, or queue fairly by source, which the model lacks.

## Wrong guesses

- The first version processed acknowledgements at their own times, but only when the caller polled. After a stall of the load thread they found newer packets in the queue, and counted as
  overflows: 2,086 of 10,775 packets on an idle link. Each send now runs the earlier events first.
- A train that asked for track 21 s ahead still braked twice an hour without any late answer, because it judged the distance by its current speed. It now allows for accelerating.
- A test of the streams stalled for ever, since the longest timeout of 120 s was a multiple of the gaps' period. Clients replace a connection long before that.

## Choices that no source gave

The queues of all links but GSM-R, the trackside link's 20 ms and 0.1% loss, and one lost call an hour. A "braking for lack of an answer" begins at the end of the permission, where the train has no
station stop and knows of no obstacle. Without radios, 4,000 trains had none in 30 s, and one in 10 s of another run.
