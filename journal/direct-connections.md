# Direct connections above the required load

## Problem

With 12,000 trains and 1,800 groups of 100 sensors on their own connections (3x), and 2 replicas paused, reports waited up to 3.3 s. The target is 150 ms.

Unless stated, the runs shared a 32-core AMD EPYC with builds, at load averages of 40 to 280. Their threads waited for a core about half as long as they ran. CPU times repeat within
10%, and longest waits only within a factor of 2. Other changes landed between the rows, so only figures within one row compare.

## Where the time went

| At 3x, with 3 device threads | Cores | Writes | Reads | Polls | User space |
|---|---|---|---|---|---|
| Device threads of 7 replicas | 9.5 | 60% | 17% | 4% | 17% |
| Load generator | 10.5 | 54% | 16% | 3% | 25% |
| Ordering, execution and logs | 3.0 | | | | |

Sensors send 9 of 10 inputs. A C program that only exchanges such packets over 900 connections takes 11 to 12 µs per input in the server, as the device thread does, and its profile is flat.
So the floor of 3 µs is out of reach with one TCP packet per input on this machine. Only fewer packets or more threads help.

| That program, two runs, µs per input | Server | Client |
|---|---|---|
| With BBR | 11.3, 12.2 | 13.3, 14.5 |
| With Reno | 12.1, 11.2 | 13.1, 12.1 |
| `MSG_PEEK`, and consuming after the answer: 0.02 instead of 0.27 pure acknowledgements per input | 12.0, 10.7 | 14.4, 12.3 |
| The server writes at most every 40 ms: 0.46 instead of 0.81 writes per input | 8.6, 10.1 | 11.1, 12.5 |

## Each change

| Change | Without | With |
|---|---|---|
| One device thread per 65,536 devices, and a source address per generator thread | No start within 100 s, nor 25 s | Longest wait 660, 261 ms |
| [A Hello waits behind established connections](bugs/bug-saturated-device-thread-never-recovers.md); one thread | No start within 25 s | 280 ms |
| Trains have their own read queue; one thread | Median request 116 ms | 35 ms |
| A busy generator polls every 0.5 ms | 11.8 cores, 237 ms | 10.8 cores, 167 ms |
| Unchanged reports wait up to 25 ms to share a write: cores of a replica | 1.63, 1.54, 1.51 | 1.32, 1.31, 1.26 |
| - cores of the generator | 10.5, 9.9, 10.2 | 7.8, 7.6, 7.6 |
| - longest wait of a request, ms | 64, 140, 134 | 72, 81, 90 |
| - longest wait of a report, ms | 126, 167, 206 | 150, 118, 213 |
| - median wait of a report, ms | 26, 31, 34 | 41, 41, 44 |
| One poll just before each listing; 64 gateways at 1x on four sites: a device thread's cores | 0.26, 0.28 | 0.19, 0.21 |
| - median wait, ms | 52.2, 53.0 | 54.0, 54.8 |

- **Source addresses.** Linux tries the 14,116 even ephemeral ports first, and 3x needs 13,800. That search took 5% of the machine during a failed start. Real trains have a host each.
- **Held reports.** The hold follows from the area's size, so it is 0 at 1x, where the longest wait under attack has no 25 ms to spare. A hold of 15 ms saved two thirds as much.
  Holding acknowledgements in the replica would save only its writes and the client's reads.
- **Polls.** The first version estimated a poll's duration from its reads, missed most listings, and added 6 ms. The lead is now measured, so it grows on a contended machine. With direct connections
  it saved 8% of the thread at 1x and nothing at 3x, and added 0.3 ms, so it applies only to a thread with at most 256 connections.
- At 1x direct, a dedicated machine then gave median waits of 11 to 13 ms instead of 9 to 10. So the generator's pauses also apply only above a quarter of the cores. The shared machine could not
  show a difference: 12.7 and 15.0 ms without both pauses, 14.1 and 14.5 with them, and 13.8 and 12.5 before all changes.
- The client's bursts of connection attempts fell from 64 to 16. That was not measured by itself.

Keeping a suspected connection until its replacement works, instead of for 3 s, saved 20,000 reconnections after the pause. It gave 167 and 191 ms against 145, and is not in the code.

## Limits

| Case | Result |
|---|---|
| 4x, 18,400 connections per replica, before reports were held | Longest wait 368 ms, 26 cores |
| 5x | Not run: a replica needs 23,000 files, and the machine allows 20,000. |
| 3x, with a build in which each group dials by itself, as real trains do | Ready after about 2 s; 214 ms. The listen queues overflowed 276,000 times, mostly at the paused replicas. |
| 20,000 trains open sessions in 2 areas at once | Ready after about 4 s, with 283,000 connections. 280,000 are needed. |
| The same in 12 areas | Not run: long-distance routes join the trains of one generator thread, whose 84 sockets each exceed 20,000 files from 1,000 trains on. A replica's part is that of 2 areas. |

The longest wait is in the second in which the paused replicas return. They catch up and take 27,600 new connections on the cores that the other 5 and the generator need.
On a dedicated machine, the longest waits were 179, 251 and 223 ms before reports were held, and 135, 157 and 176 ms afterwards, with other changes. **So the target is missed in 2 runs of 3.**
In that second, reports wait up to 100 ms longer than requests. A possible cause is that device threads have a lower priority than the generator's. Five runs at equal priority were too noisy to tell.

## The load generator through gateways

At 24x an input cost it 4.6 µs, in a flat profile of cache misses. Decoding equal group frames once for all replicas, reading answers without Borsh's derived code, and prefetching trains took
3.63 cores to 3.25, in one run each. The replicas' unchanged device threads took 10% more in the second run. Those threads cost 0.3 µs per input, with no function above 15%, and are unchanged.

Its [lag at 64x](bugs/bug-gateway-client-stalls.md) came from stalls, not from its mean cost.
