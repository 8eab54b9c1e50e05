# Overload

## The problem

Above its capacity a cluster should shed unchanged reports evenly, keep its throughput, and answer requests within 1 s. The test offers twice
the highest load that keeps the deadline for 30 s. Requests must stay under 1 s throughout, and all waits 3 s after it.

The first part of this entry is the present design. The rest is the miss before it, whose cause was then unknown.

## The report share

Receipts [let sensors skip reports](flow-control.md). The first share fell linearly with the age of the oldest waiting report, while a backlog had lasted 1 s. A trace of
one replica at twice its capacity showed it swinging between 255 and 16. That age lags a change of the share by the age itself. And shedding emptied the queue, which ended
the overload for at least 1 s, and let lagging replicas start their relays.

| Rule | Why |
|---|---|
| The share follows the queue's length over the recent rate of admission. | That is the wait of a new report, and has no lag. |
| It halves per 100 ms. | The loop's gain then does not depend on the size of the overload. |
| Throttling starts with the first shedding. | A skipped report misses the deadline. Near the capacity, a short stall leaves a backlog for seconds that misses nothing. |
| The overload lasts until the saturation ends. | An empty queue after shedding is no recovery. |
| Admission keeps to the mean rate only while the window queues. | After a collapse, the mean rate took 1.5 s to double. |

These were measured only together. In the simulator, at 98% of the capacity, 5 seeds of 5 recover within 3 s, where that test failed before.
`scripts/benchmark.py --duration-s 10 --motion-speedup 1 overload_18x` ran once on a quiet machine, with the [changes to ordering](ordering-cost.md#without-threads):

| Answered at 36x | Longest request, ms | Changed report, ms | Any report, ms | From 3 s afterwards, ms |
|---|---|---|---|---|
| 21.5x | 421 | 420 | 3,253 | 365 |

At the default speed of 5, a run at 28x on a busy machine answered 11.7x, and a request waited 1,048 ms. About 100,000 requests a second then filled the core by themselves.

**No shedding layer was deleted.** Setting reports aside is the throttle's trigger, and the only bound for devices that ignore receipts. The device thread's shedding bounds memory while ordering is blocked.

### A deep overload switched the throttle off

After 30 s at 3 times the capacity, half of the simulated seeds waited 2.2 s for more than 4 s. The recovery was not at fault. A trace of one replica showed a share of 255 during the
whole overload, with a queue of 7 s. The throttle needed the saturation, which ends when a tick waits 1 s, and it needed a shed report, which a full window does not produce. Authenticating
the unthrottled load then kept the ticks that slow. Now a stale backlog starts the throttle, and a backlog of 1 s sustains it. In that run the queue is 130 to 280 ms from the fifth second on, and the
test's 3 seeds pass.

Gateways that ignore receipts still take 4.5 s to recover in their test. Every sensor has then lost a report, so none of the backlog may be shed, and it drains only at the spare capacity.

## Why throughput fell, and what fixed it

Counters in one replica, printed every second, found in minutes what profiles had not: listings, final inputs, exclusions and each queue's delay.
All rows are single runs on a machine that other work shared, with four emulated sites, one core per replica and the devices of 10x. They
were not alternated, so only the large differences count. [The figures of that build](figures-earlier-build.md#load) have the alternating runs.

| Step | Finding | Change | Result by itself |
|---|---|---|---|
| 0 | Even 10x was metastable: start-up took a minute, at 5 to 10 listings per final input. Each owner followed its own window, so one listed 42,000 a second while its peers listed 300,000. A resend was listed again, and a starved report by all 7. | | At 20x, 250,000 final inputs a second. At 30x, requests waited 1,304 ms. |
| 1 | Arrival order is nearly the same everywhere, so a time names the same reports on all replicas. | One queue in that order. Heartbeats state up to which time a replica has room, and all list up to the fifth highest. A resend is listed only in a new period. Backups come in two turns of 2. | 3.5 listings per input, and start-up in 8 s. At 20x, 400,000 a second. At 30x, 633 ms, but over 2 s when 30x came at once. |
| 2 | A tenth of ordering went to payload maps, to four passes over each set and to threads on one core. | Reused buffers, one pass, no threads on one processor, and gateways polled 3 times per tick | 13x to 26x: 883 ms |
| 3 | A sensor whose listed report failed went to the end of the queue, often twice. | A newer report takes over the turn. Also: a request weighs 5 reports, the window has no peak filter, and gateways resend after up to 500 ms. | The longest report wait fell from 14 to 6 s. The four were not separated. |
| 4 | Sets waited 670 ms in the *sender*, on an idle link. A busy thread reads its sockets 30 ms late, congestion control took that for a queue, and the late sets were excluded and listed again. | Round trips use the kernel's receive timestamps. Reading and pacing allowances grow with the time since the last call. | That queue fell to 0 ms, Δ from 256 to under 90 ms, and exclusions from 100 to 10 a second. The allowances alone gained nothing. |
| 5 | Backups fired for half of the reports, since admission stops and starts between two replicas' arrivals. | Under overload a turn lasts 20 ticks instead of 5. The longest tick interval became 32 ms at the same time. | 18x to 36x: 721 ms |

On the national network the links between sites are the limit, at about 33x. Twice that is 130,000 requests a second, which at 7 listings
fill a link by themselves. These are single runs with the devices of 20x.

| Change | Load | Longest request, ms | Final inputs a second | Waits under 1 s again after |
|---|---|---|---|---|
| Steps 1 to 5, with 2 replicas on overloaded hosts | 60x, then 30x | 809 | 800,000 | 2 s |
| The same | 80x, then 40x | 1,140 | 480,000 | Never: 40x is above capacity |
| The same, with 1 such replica | 70x, then 35x | 1,059 | Not recorded | 7 s |
| A stale backlog is dropped, and a replica with a gap lists no backups | 64x, then 32x | 1,025 | 400,000 | 2 s |
| Also 5 listings per request under overload | The same | 782 | 750,000 | 1 s |

**Why the backlog is set aside.** A queue of one report per sensor drains only at the spare capacity. At a tenth to spare and a period of 2 s,
that takes over 5 s. Setting it aside costs each sensor at most one report in a row, which its next report supersedes.

### Faults of that design, found afterwards

| Fault | Found by | Fix |
|---|---|---|
| Each owner dropped by its own queue's age, so they could disagree, and gateways resent what was dropped. | One stall at 18x on one core kept the cluster overloaded. | The third highest time in the heartbeats decides, and resends are ignored. Its gain was not isolated. |
| A dropped report stayed unanswered if its sensor stopped. | The harness's check for unanswered inputs, in 2 runs of 9 | It arrives again after 2 s. Then 0 runs of 6. |
| Bursts at twice the mean rate filled a saturated link. | The simulated test of overloaded links | Under overload, admission runs at the mean rate. Requests fell from 457 to 334 ms with overloaded processors. The national network showed no gain. |
| With 5 listings and one failed owner, the end of a period can split them 2 and 2. The other 2 owners then waited 20 ticks. | Some load machines saw 1,050 ms, and others 690. | All 7 list within 5 ticks of that end, and the turn lasts 5 ticks. See the table below. |
| The time of an outage counted as a backlog's duration, so reports and even opens were set aside for 2 s after it. | 100,000 simulator seeds | Only time with sets counts, and opens are never shed. Of 22 failing seeds, 13 then passed, with one other change in between. |

### Every run of 30 s on the national network

Each has 12 s at the base load, 30 s at twice that, and 8 s at the base load, with the devices of 20x and 6 load machines. Each share's history was
checked alone, without a violation. The hosts withheld up to 100 s of processor time per replica and run. On the second group of machines they
withheld about 200 s from one replica, which therefore counted as failed.

| Build | Group | Base | Longest request, ms | Longest report, s | Over 1 s at the base load |
|---|---|---|---|---|---|
| `1d6a91c` | 1 | 32x | 964; 1,096; 1,290 | 11.1; 7.2; 11.0 | None |
| The same | 1 | 35x | 1,204 | 12.9 | Afterwards |
| `4fd4e3f` | 1 | 32x | 1,435; 1,184; 1,261 | 16.5; 12.9; 10.1 | Before in one run, and afterwards in one |
| The same | 1 | 30x | 1,305; 1,252; 973 | 7.9; 8.9; 9.2 | Afterwards in one |
| The same, with counters | 2 | 30x | 1,326 | 11.9 | None |
| The same | 2 | 25x | 1,061; 888; 1,248 | 5.3; 5.0; 4.7 | None |
| With the fix for the end of a period | 2 | **25x** | **643; 616; 947** | 4.1; 4.0; 6.9 | None |
| The same | 2 | 30x | 1,207; 761; 929 | 11.4; 9.1; 7.1 | Before, in all three |

25x is the highest load, in steps of 5x, that kept the deadline in every run. At `1d6a91c`, 30x waited 1,127 ms when a site returned. Without
faults and with calm hosts about 32x holds, and twice that does not keep requests under 1 s.

**Throughput still falls above the capacity,** by a third to two thirds at twice the load, and at 3 times it is [below that of 0.1.0](figures-parallel-sets.md). Requests are never shed and cost 5 reports each, and a shed report is
still received and authenticated. Beyond about 3 times the capacity, requests alone exceed it. Nothing limits them then, and waits reach 10 s and
more. One run with emulated links too slow for the requests alone collapsed, on a machine that was also overloaded.

### Considered or tried, and rejected

| Option | Why not |
|---|---|
| Shedding at the socket, by a common fraction and a hash of device and sequence | It saves only about 6% of a core, and a fraction that fluctuates gives some of a million sensors dozens of losses in a row. Not built. |
| A common cursor that sweeps the slots | Its speed has no effect on the load until a sweep takes longer than a report period, and it needs a second synchronized clock. Not built. |
| Execution at a lower priority | Ticks rose from 60 to 170 a second and took the time instead. Requests waited 2.3 s. Only checkpoints and the archive run at a lower priority. |
| 3 listings per request under overload | One excluded set would then cost a request 2.5 latencies, which is over 1 s. Not built. |
| The mean of each set's rate as the window | After a stall it is several times too high. The ratio of the means cut requests from 987 to 867 ms on simulated links of 12 Mbit/s. |

On those links, a twelfth of the national ones, ticks still stall for up to 600 ms: the queue in the link grows faster than Δ, and a tick
splits. The new test of that case first failed. It counted a report that was shed during the overload until its successor was answered, so it
now has a report period of 2 s and judges the waits that end 4 s after the overload, which a review found to be exact. The test of overloaded processors is unchanged.

# Before that: the miss

## Method

Two groups, A and B, each had 7 virtual machines of 4 cores for the replicas and 5 of 8 cores for the load (AMD EPYC). Every round trip was
20 ms, also to devices, without loss and with a 1,500-byte MTU. Each replica was pinned to one core. Traffic passed through a user-space
tunnel on each machine, which was not pinned. Speeds differ between machines, and B was slower in most runs.

```toml
duration_s = 12
[replicas]
cores_per_replica = 1
[load]
send_interval_us = 20000
steps = [{ at_s = 0, factor = 1.3 }]   # 13x
```

```sh
vumara init --output 10x --sensor-count 600000 --no-device-keys     # with each version
vumara-harness machine load.toml --cluster 10x --gateway --seed 301 --share-count 5 \
    --hosts a,b,c,d,e,f,g --index $INDEX --start-unix-s $START --report new-13x-A/$INDEX.json
scripts/plot_waits.py --series "this version" new-* --series 0.1.0 old-* --title TITLE --output journal/wait-against-load.png
```

- 0.1.0 ran with `--harness` and `--keep`. Its own `check --report` then read each share, renumbered as share 0 of 1, with share 0's header.
- Each share's history was checked alone, and none had a safety violation. Shares were not checked against each other.
- The cluster always has the 640,000 devices of 10x, and `factor` divides their periods. Changed reports add about 0.6x to each nominal load.
- **Throughput** is the inputs with a verified answer of their own, over the duration plus the last second's longest wait (at most about 4 s).
- A client counts answers only to its newest 3 inputs. At 42x an answer that takes 1.4 s is therefore lost, and the wait goes on. More
  devices at the normal period would allow 6 s, so this method is harsher than a larger railway, for both versions.

## Throughput and wait against load

`0db79e0` and 0.1.0 alternated in each group, with equal seeds (301 to 306 in A, 351 to 356 in B). Each cell is A, B. Waits are the longest, in ms.

| Load | Throughput | Request | Report | 0.1.0: throughput | Request | Report |
|---|---|---|---|---|---|---|
| 5x | 5.5x, 5.4x | 184; 217 | 200; 287 | 5.5x, 5.4x | 176; 238 | 252; 321 |
| 10x | 10.4x, 10.4x | 189; 223 | 311; 417 | 10.3x, 8.1x | 496; 1,116 | 798; 3,738 |
| 13x | 13.2x, 11.2x | 403; 930 | 895; 3,137 | 12.5x, 8.2x | 666; 1,967 | 1,027; 8,444 |
| 16x | 10.3x, 8.8x | 1,036; 1,118 | 3,733; 5,070 | 7.9x, 5.4x | 3,948; 5,624 | 10,487; 13,138 |
| 26x | 5.9x, 6.6x | 984; 1,067 | 12,273; 12,297 | 4.4x, 4.5x | 9,304; 7,009 | 14,102; 15,239 |
| 42x | 2.8x, 2.6x | 10,405; 10,799 | 14,406; 15,050 | 3.1x, 3.2x | 14,996; 14,450 | 15,809; 15,647 |

## Twice the load for 30 s

Each run has 5 s at the base load, 30 s at twice that, and 9 s at the base load. "After" covers the inputs from 3 s after the overload. The
first build is the one just before the [relay of results](slow-execution.md).

| Build | Group, seed | Base | Longest before, ms | Request, ms | Report, ms | After, ms |
|---|---|---|---|---|---|---|
| **Final** (`0db79e0`) | A, 143 | 12x | 2,400 | 920 | 15,009 | 1,000 |
| **Final** | B, 144 | 12x | 25,354 | 1,560 | 30,010 | 3,800 |
| **Final** | A, 145 | 12x | 293 | 1,031 | 12,868 | 1,490 |
| Final | B, 146 | 10x | 3,241 | 998 | 24,931 | 3,252 |
| Final | A, 141 | 14x | 33,500 | 1,115 | 33,500 | 3,683 |
| Final | B, 142 | 14x | 24,631 | 1,016 | 28,345 | 3,281 |
| Before the relay | A, 111 | 15x | 380 | 1,432 | 31,621 | 2,193 |
| Before the relay | B, 112 | 12x | 351 | 1,428 | 7,974 | 671 |
| First relay (`37c42a8`) | A, 123 | 16x | 41,131 | 29,488 | 41,131 | 4,659 |
| The same; execution, snapshot and archive threads at nice 5 | A, 121 | 16x | 45,174 | 42,373 | 45,174 | Unanswered |
| The same, and device threads at nice 2 | B, 122 | 16x | 46,763 | 41,922 | 46,763 | Unanswered |
| The same with nice 10, 15, 15 and 5 | B, 124 | 16x | 46,764 | 42,154 | 46,764 | Unanswered |
| First relay, listing window bound to own execution | A, 133 | 16x | 41,724 | 25,926 | 41,724 | 4,429 |
| The same | B, 134 | 12x | 663 | 2,543 | 33,283 | 8,141 |
| Bounded relay (`25acdd3`) | A, 131 | 16x | 32,960 | 1,290 | 32,960 | 3,027 |
| Bounded relay | B, 132 | 12x | 404 | 1,055 | 15,454 | 845 |

A long wait "before" is a report from the first 5 s that got no answer until the overload ended. The capacity is not sharp: 10x held
in 2 runs of 3, 12x in 1 of 3, 13x in 1 of 2, and 14x in none of 2. So the base load itself often explains the waits after the overload.

## Where the time goes

At 28x the slower replicas use 98% of their core: ordering 30%, execution 29% and the device thread 26%. Ticks fall from about 200 to between 20
and 120 a second, and `hop_bound_us` swings between 50 ms and its maximum of 256 ms. Over 500,000 of the 640,000 devices have a pending input.
Split ticks are rare there, and reach 14 a second at 42x. One replica's execution lagged by up to 573 batches.

A replica certifies 13x with that core just below capacity, so the 6x at 26x is less than half of what the hardware allows. Receiving and
authenticating the inputs that are then shed explains only part of that: the device thread grows from about 16% to 26%. The rest was not found.
Not tried: counting executed inputs that miss their 3 matching answers, and a profile of ordering under overload.

## Other runs

The first four raised the load in steps, each given with the longest request and report wait in ms.

| Build | Group, seed | Result |
|---|---|---|
| Before the relay, 5 s steps | A, 101 | 10x 232, 367; 15x 383, 981; 20x 1,069, 28,396; 25x 1,444; 30x 1,663; 35x to 50x 12,529 |
| Before the relay, 10 s steps | A, 103 | 14x 402, 690; 16x 389, 822; 18x 586, 3,506; 20x 779, 6,233 |
| 0.1.0 with the devices of 5x, 5 s steps, unchecked | B, 102 | 5x to 11x 318, 524; 13x 332, 822; 15x 904, 9,156; 20x and 25x 5,877, 10,927 |
| 0.1.0, 10 s steps, one share checked | B, 104 | 10x 1,918, 6,066; 12x to 16x 4,519, 25,258 |
| First relay, 15x | A, 201; B, 251 | 991, 4,831, throughput 7.1x; 860, 5,770, 5.7x |
| First relay, 30x | A, 202 | 5,767, 14,780, throughput 1.1x |
| 0.1.0, 15x | A, 201; B, 251 | 6,323, 10,247, throughput 6.3x; 3,758, 11,820, 7.0x (invalid: the generator fell behind) |
| 0.1.0, 30x | B, 252 | 12,670, 14,843, throughput 4.5x |
| Before the relay, 16x, after all other runs | A, 147; B, 148 | 699, 2,194, throughput 14.4x; 1,111, 4,126, 10.3x |

Two more runs of that series were stopped without a result, to test the fix of the relay. The last row suggests that the final build carries less
than the one before the relay (10.3x and 8.8x at 16x), but the two did not alternate, and that build had held 16x half an hour earlier.

## Wrong guesses

- "Lower the priority of execution, so that ticks stay short." With the first relay, ticks were faster, execution fell behind by thousands of
  batches, and answers stopped altogether. It was not repeated with the bounded relay.
- "The first relay collapses because the listing window follows the peers' execution." With the window bound to the replica's own execution it
  collapsed too. Under overload every connection resends, so lagging replicas requested results for all their inputs. The bounded relay sends no requests
  under overload, limits their number, and follows the fourth peer instead of the third. These three changes were not measured separately.
