# A needed replica that lacks processor time

## Problem

With 2 replicas crashed or lying, every tick needs each of the other 5. On four sites, with one of those stopped for most of every 20 ms:

| Case | Load | Longest wait before, ms | After |
|---|---|---|---|
| Crash: 2 replicas crash, and one has an eighth of a core | 1x | 6,729; 1,304 | 238 |
| Attack: 2 adaptive liars, and one has a quarter | 2x, synchronized | 7,333 | 501 |

Those are single runs on a busy 32-core machine. On a quiet one, the first version of the changes gave 458, 274, 479 and 536, 487, 494.

## Where the time went

Each replica printed its interval, hop bound, queues and longest poll every 100 ms. The slow one really got 0.19 and 0.29 cores.

| Share of a core | Ordering | Devices | Execution | Log |
|---|---|---|---|---|
| Crash: the slow replica; a peer | 7; 16% | 4; 22% | 5; 3% | 1; 2% |
| Attack | 14; 33% | 6; 11% | 5; 5% | 2; 3% |

1. **It fell behind before it was needed.** At 8 ms its polls grew from 20 to 570 ms. Its peers saw it fall silent and return, and each such change *shortened* the ticks to 4 ms.
   At the crash it was 800 ms and 600 batches behind.
2. **The interval rose only with a standing queue,** as a tenth of the latency, and only to 32 ms.
3. **Liars' timeouts looked like an overload.** A tick took 350 ms, which is the listing window's target, so the window stayed at 32,768 inputs. A burst of 128,000 took over 1 s, was shed, and throttled
   the sensors. That, and not processor time, made reports wait for periods, also at full size.
4. **One late echo excluded all correct sets,** since liars had completed the first 5 echoes. A burst was listed two or three times.
5. **Votes waited for the other threads.** During a burst, a poll took 100 to 240 ms.

## Each change's own gain

The simulator's [throttled core](../crates/simulator/src/host/throttled_core.rs), one seed. Cells are the longest waits in ms, in the first 2 s of the fault and in the next 8 s. *Hidden* is the attack with liars that claim to be fast.

| Without | Crash | Attack | Hidden |
|---|---|---|---|
| Any change | 2,039; 5,405 | 1,983; 7,278 | 2,000; 6,939 |
| **Nothing** | 157; 249 | 753; 516 | 985; 458 |
| Ordering's priority over devices and execution | 290; 350 | 1,035; 1,392 | 1,523; 1,619 |
| Sets of 8 times the limit for a burst | The same | 1,349; 1,410 | 1,005; 1,157 |
| The window's memory of its peak rate | The same | 961; 787 | 1,112; 737 |
| The wait for a starved replica's echo | The same | 909; 711 | 1,741; 666 |
| Intervals over 32 ms | The same | 755; 653 | The same |
| Discounting the time in other sets' ballots | The same | 666; 595 | 779; 507 |
| The longer pace for a replica that is not needed | 240; 247 | 730; 583 | 775; 534 |
| The need of a hidden replica | 264; 228 | 537; 517 | 828; 832 |

The last four are within the differences between seeds. They gained more before the priority existed: without the discount the attack took 3,660 instead of 1,370 ms.
**Three rules show no gain in these cases,** and are candidates for removal: not shedding a backlog that drains, admission by 4 of 5 replicas, and a lagging replica's pause in listing.
The pace of 16 ms, heartbeats only with sets, and no shorter ticks after a crash were not measured apart.

With real processes and one run each, a nice value of 10 for those threads took the attack from 2,704 to 704 ms. The product uses 5.

## The interval on distant sites

At 0.2x on four sites, 16 ms instead of 8 took a replica from 0.46 to 0.21 cores, together with cheaper ticks, and the median wait from 48 to 54 ms. On slow virtual machines the median fell from 83 to 59 ms.
A fast machine only lost: 50 to 56 ms, and a handover 99 to 119 ms. So the interval is now 8 times the measured time per tick, between those two. [That did not restore the median.](figures-0.5.0.md#after-the-work-on-speed)

## What failed

- **Round trips as the sign of a starved replica.** Thin links then had ticks of 128 ms, whose sets silenced the peers. Late timers show the processor only.
- **A single late timer.** A pause of 100 ms beside a slow disk then doubled the waits. A delay must recur.
- **Believing liars around an outage.** They raised the interval to 128 ms, which skewed the clocks, and added 250 ms to each tick. 4 of 322 seeds missed the deadline. With the present limits, 2 of 1,200 did.
- **Large sets at any load.** On thin links a request then waited 1,238 ms.
- **Echoing without waiting for silent peers.** It should save 10 ms beside a crash, but changed a test's outage into a stall that was not traced.

## What stands in the way

- **The start of an overload is worse than before.** With one core per replica, `overload_17x` had requests of 1,109 and 1,194 ms in its first 3 s, against 563 and 874 ms before.
  The longer ticks do not explain it. [The priority does in part](bugs/bug-thread-priorities-delay-requests-in-overload.md), and now depends on the devices per core. Execution was 15 to 20 batches behind while the window still had room. On thin links, requests wait 690 to 870 ms instead of 540 to 820.
- **Liars can still keep a starved replica's echo out,** by abstaining or by coming and going. A model tester's sweep in the simulator exceeded 1 s in 23 of 205 seeds at a quarter of a core, and in 52 of 107 at an eighth.
  Real processes waited 0.6 s and 8.6 s, against 0.8 and 10.5 s before.
- **Below about a twelfth of a core,** a simulated replica falls behind while it is not needed, and the crash then costs 3 s. Liars could use any higher limit on the pace.
- **A small area takes 0.17 to 0.27 cores** on those virtual machines, against a target of 0.15. By proportion that needs about 24 ms, which would raise a median wait of 59 ms above its target of 60.
