# Server: peer links and device threads

*The TCP peer links in this entry belong to the leader-based 0.1.0. [QUIC](peer-transport.md) replaced them.*

## Replacing a silent link

After a partition TCP retransmits with a backoff of seconds, so a silent link must be replaced. But replacing a link loses what is queued
on it, and two processes with one key must not be able to displace each other in turn.

| Option | Result |
|---|---|
| The newest authenticated connection wins | Rejected by reasoning: two processes with one key thrash. |
| Close after 200 ms of silence, then redial | Rejected by reasoning: one slow sync would cost every link of a replica. |
| Keep the new connection as a standby; the acceptor promotes it once its old link is silent | Built first. A 50x start-up on an overloaded machine showed links being closed and redialled. Reading the code gave one cause: the acceptor stalls, the dialer makes a standby, the dialer stalls, and the acceptor promotes it although nothing is broken. |
| **The same, but only when a fresh heartbeat arrives on the standby** | Chosen. That heartbeat shows that the dialer runs and that only the old connection is dead. |

The wrong guess was that silence at both ends implies a broken path. Under CPU starvation it does not. A second one was that a heartbeat
can wait for the end of the loop iteration: if iterations outlast 200 ms, each standby is replaced before its answer is read. Both are tests now.

Through a proxy that silently drops a connection, messages flowed again 208 to 254 ms after the loss (15 replacements, load average 54), of
which 200 ms is the silence timeout. In a longer partition that has already elapsed, and a new attempt starts every 75 ms.

Handshakes run on their own thread, so unauthenticated hosts cost the ordering thread nothing. Raw public keys (RFC 7250) avoid certificates and their expiry.

## Pausing between polls of the device sockets

With one connection set per train, every input is its own packet. In a profile at 1x, `sendto` and `recvfrom` of the device thread were 45% of
a replica's CPU time, and its `epoll_wait` 3%. An input is not used before the next input set, so the thread may pause between polls.

One replica answering 20,000 pings a second on 600 connections, at load average 70, three alternating runs:

| `poll_interval_us` | Wake-ups per second | Device thread CPU, % |
|---|---|---|
| 0 | 17,103, 14,570, 14,594 | 25, 29, 24 |
| **200** | 3,028, 3,251, 3,149 | 23, 26, 35 |
| 500 | 1,398, 1,672, 1,588 | 24, 19, 26 |

The expected saving in CPU time is not visible in this noise. The default of 200 is kept for its fivefold fewer context switches, at a cost of
up to 0.2 ms per input. It has not been compared on an idle machine.

## Tried and removed

| Change | Why it is not in the code |
|---|---|
| CUBIC instead of the machine's default BBR, to avoid pacing | `ss` showed pacing rates above 300 Gbit/s on loopback peer links, so pacing delays nothing there. |
| Time slices of 0.1 to 0.4 ms for the voting threads (`sched_setattr`) | Other load on the machine moved p50 between 5 ms and 311 ms from run to run, which hid any effect. It needs `unsafe`, so it needs evidence first. |
| crossbeam channels | Their receiver calls `sched_yield` before it parks (0.65% of the profile), which can give away a whole time slice on a busy core. The effect on latency was not measured. |
