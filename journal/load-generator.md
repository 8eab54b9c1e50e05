# Load generator

## Problem

It must offer 1.6 million inputs a second beside 7 replicas on one machine, and also hold 32,200 connections,
without hiding delay and without making the replicas' work easier than a railway would.

## Decisions

- **Random phases, with devices stored in order of phase.** Phases in order of identifier would make the replicas'
  memory accesses sequential too, and flatter them. This way only the generator's are.
- **Slots of 50 ms instead of a record per wait.** A slot is a dense histogram for half a second and sparse after
  that. The cost is that excluding an outage can exclude up to 50 ms more on each side.
- **The emulated network is inside the generator.** A proxy would double the sockets and the system calls. The whole
  round trip delays received bytes, which gives the same waits with one queue.
- **A connection that lost a byte stays silent.** That is TCP's worst case, so recovery figures measure the client's
  reconnection and not a lucky retransmission.
- **Opens are windowed, and everything after them is open-loop.** Readiness therefore takes one period at the full
  rate, and a cluster that cannot carry the load never becomes ready. Overload tests start low and use `load_steps`.
- **At most 256 requests between two reads.** The first version sent 4,096 and read 64 KiB per socket, about 110
  answers, so a generator that was behind would have starved its own answers. Found by arithmetic, not measured.

## Measurements

One run each, with the history recorded and without LTO, on a 32-core machine at a load average of 60 to 75. At 50x
the generator's threads waited for a core 0.6 s for each second that they ran. These are upper bounds on cost, and say
nothing about latency on an idle machine.

| Load | Generator cores, user and system | Memory | Mean and longest schedule lag | Outcome |
|---|---|---|---|---|
| 1x, 4,600 sets | 0.73 and 3.73 | 102 MB | 1.9 ms, 39 ms | All answered |
| 10x, about 70 sets | 1.22 and 1.11 | 438 MB | 2.8 ms (2 ms is the send interval), 30 ms | All answered, longest wait 164 ms |
| 50x, about 70 sets | 4.17 and 2.03 | 3.8 GB | Not recorded | Sessions opened within 5.4 s of the start, and the rate was offered. Almost nothing was answered, so this omits most voting. |

At 1x the kernel's cost per packet dominates. At 10x an input cost 7 µs, far from the goal of 1.5 µs: half of that is
the system time of 14 calls per set and send interval, which does not grow with the rate.

## With notifications

At the default motion, 5 times real time, releases and repetitions raise the requests at 1x from 2,000 to 5,100 a second. An input then cost 4.2 µs at 64x and 5.7 µs at 32x,
on a starved 32-core host, and 132 to 145 µs at 1x direct. The 8 threads of 1x were two thirds busy, so the thread count now follows these costs.

The profile at 16x is flat: the kernel has 24%, the load generator's own code about 13%, and no function 9%. Its hottest instructions are cache misses in the client and in the allocator.

| Tried | Result |
|---|---|
| Prefetch the trains of an answer group, of a notification and of a portion of requests; find a device's handle without reading the device | Rejected. At 16x an input cost 4.2, 3.6 and 3.8 µs instead of 4.1, 4.2 and 4.6, but the unchanged replicas' cost in the same runs varied by the same factors. |
| Send every 16 ms instead of every 4 ms | About 4.2 µs at 16x, against 6.3 µs at 10x and 4 ms. Not adopted: it adds 6 ms to the mean wait, and lowers the replicas' measured cost too. |
