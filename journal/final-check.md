# The final check of parallel sets

## The problem

Ordering, peer links, time and reconfiguration were all rewritten, and had been tested only by their authors. This check was model-written
by a separate run that had seen none of that code. `scenarios/drawn` draws a schedule, supervises each replica, and derives the outages from
what the machines really did. `vumara-harness machine` could not serve: a real power loss ends it too.

The national network had round trips of 10 to 50 ms with 20% jitter, 0.05 to 0.2% loss, 150 Mbit/s between sites and a 1,500-byte MTU. The
machines were virtual and joined by tunnels, and a second cluster under test shared the sites' bandwidth. Eight machines drove 1x, with one
connection set per train, 1,250 sensors per set, and writes every 10 ms: with 100 sensors per set the tunnels would saturate. Most sensors
and some trains of the eighth reached only replicas 1, 3 and 5. The Rust checker read the merged history. The second one read each eighth
together with the dispatchers' region, because the whole export exceeds a machine's disk, so it did not compare the other eighths with each other.

## Every run

| Run | Code | Where | Seed | Seconds | Inputs | Safety violations | Waits over 1 s |
|---|---|---|---|---|---|---|---|
| Trial 1 | `dd36a72` | National | 77001 | 330 | 13,263,916 | 0, both checkers | None until 124 s, then **a permanent halt** |
| Trial | `dd36a72` | One machine | 77002 | 170 | Not checked | | A layout change timed out after 120 s, probably the same halt |
| The halt, isolated | `dd36a72` | One machine | 1 to 3 | 14 | 92,329 | 0 | 2 halts of 3. None in 3 more runs in which the pair had not lied. |
| Trial | `f38a6cd` | One machine | 77004 | 215 | 7,637,840 | 0 | 4.2 and 2.7 s |
| Trial 2 | `8a9d9e9` | National | 77003 | 420 | 15,423,177 | 0, both checkers | None in 225 s with fast disks. At 50 operations a second: 1.9, 11.0 and 4.2 s, then **a permanent halt**. |
| Every kind | `0db79e0` | One machine | 91734 | 420 | 14,720,160 | 0 | 4.8, 4.0 and 3.0 s |
| Without changes | `0db79e0` | One machine | 91735 | 215 | 7,584,597 | 0, both checkers | None: 670 ms |
| **Final** | `0db79e0` | National | 91733 | 1,800 | 63,813,259 | 0, both checkers | 8 episodes of up to 5.9 s on fast disks, and 19 of up to 13.6 s on limited ones |
| 10x, by the authors | `0db79e0` | National | 58101 to 58103 | 60 | 20.7 million each | 0; both checkers on the third; each eighth checked alone | Longest request and report: 0.4 and 1.1 s, 2.9 and 4.1 s, 5.2 and 6.1 s |

One start of trial 2 was abandoned because its start time had passed. The one machine had a load average of 40 to 230 from other work, and
emulated four sites with a 30 ms round trip and 0.2% loss. Until the last three 1x runs, a defect in the generator shrank some pairs to one replica.

## What was found

| Finding | Cause | Outcome |
|---|---|---|
| Two replicas stop within 1.4 s of a liar's restart. Nothing is answered until one returns, or ever if they lose their disks. | The liar's log lacks what it signed, so its successor rejoins like a lost disk, and may not vote for 128 ticks. | Fixed later: see [restart-time.md](restart-time.md). |
| Such a replica, or a wiped one, reported that it was voting and ready. | Resuming ignored the floor. | Fixed before `0db79e0`. |
| At 50 operations a second, opening an intact data directory takes 1.3 to 3.7 s, and 128 ticks about 3 s. | Not profiled. | Shortened later, as above. |
| The `history` fuzz target panicked before its first input. | It expected format version 1. | Fixed. |
| That target then made the Rust checker panic. | Heights from 2^63 on inverted a range. | Fixed. |

**The schedules were changed after the halts.** They keep 3 s without a fault between two episodes that can lose a vote history, and 10 s on
limited disks, since a halt wastes the rest of a run. All other faults still mostly follow within 1 s, so the stall is measured, and the halt is not.

## The 30-minute run

It had 1% loss from 246 to 546 s, 900 to 1,140 s and 1,576 to 1,796 s, and limited disks from 1,360 to 1,796 s. Every fault had an effect, and no
replica exited unscheduled. The median wait was 123 ms. Of 53.7 million counted inputs of the first seven machines, 2.5 million waited over 1 s.
Trains passed 732 stuck sensors, and 53 were rescued. Part of the first interval's real faults could not be submitted in time, and ran in the second.

| Time, s | Longest wait, s | Faults |
|---|---|---|
| 123 | 1.9 | Replicas 4 and 6 start after a power loss, and 0 and 4 withhold their sets 0.2 s later |
| 151, 328, 597 | 5.7, 5.6, 5.8 | Two replicas stop 0.2 to 0.7 s after the restart of two equivocators |
| 1,003, 1,218 | 3.2, 2.8 | Two pause 1.7 and 1.3 s after the restart of `adaptive` and `partial_proposal`, with 20 ms syncs |
| 1,259, 1,321 | 5.9, 4.8 | Two stop 0.8 and 0.9 s after the restart of `false_input_sets` |
| 1,489 | 13.6 | Limited disks: two crash while two with corrupt disks rejoin |
| 1,591 | 10.0 | Limited disks and loss: two lose power 1.5 s after the restart of two liars, and one takes 4.4 s to open its disk |
| 1,558 | 8.0 | Limited disks: two flood with requests. Not traced. |
| 16 others from 1,400 on | 1.0 to 5.3 | Limited disks. Not traced, and some follow no recent restart. |

The [repeat](#the-repeat) followed the fixes.

## Model check and fuzzing

At `0db79e0`, neither model had a violation: `instance` with 4 and 5 ballots and either owner (up to 32,308,272 states), and `restart` with
5 ticks (32,546,641), 6 ticks and lost disks (9,291,740), and a window of 2 ticks (6,036,178). All 19 Rust fuzz targets and the Python
one ran for 60 s each on the busy machine, from 11,060 inputs (`peer_messages`) to 4.3 million. Only `history` failed, and it passed 100 s after the fix.

## Review of the replaced fault tests

The tests of the leader-based ordering were deleted with it. These covered code that remained, and had no replacement when they were reviewed:
serving budgets (5 tests), the response size limit, the history limit, checkpoint votes (2), requests on a slow link, and censorship of
inputs that reach 3 replicas. Seven replacements were less strict: fewer seeds (2), fewer end times, a shorter delay, and dropped or loosened
assertions (3). The authors then restored the seed count and four schedules; the tests of the serving budgets were restored later. Two other changes were accepted: the Python client may hold 6 sockets instead of 2,
which is its documented limit, and the harness's test of limited disks uses 15 operations a second instead of 30.

## Wrong guesses

- The halt looked like a liar's statements for future ticks displacing its successor's. The successor had sent none.
- A margin of 3 s after a repair seemed ample. On limited disks the process had not opened its log by then.

## The repeat

Restarts, repair, keys, the pool and storage then changed, so a second separate model run repeated the check. Six load machines drove the
national network, and 10x also ran under the supervisor, so the Rust checker read every merged history. The second checker read each sixth
alone, at 1x with the dispatchers' region. The schedules keep only the gaps that the fault limit requires: 2 s without a fault (5 s at 10x) for a
lost disk, 2 s for a repaired liar before the next loss of a history, and 3.1 s (96 ticks) between liars. **Nothing halted.**

| Run | Code | Seed | Seconds | Inputs, with start-up | Safety violations | Waits over 1 s |
|---|---|---|---|---|---|---|
| 10x | `4fd4e3f` | 140921 | 60 | 41,578,088 | 0, both checkers | 2.7 s |
| 1x | `4fd4e3f` | 140917 | 1,200 | 43,329,816 | 0, both checkers | 3 reports of up to 1.1 s in 900 s on fast disks; 7 episodes of up to 4.7 s in 300 s on limited ones |
| 10x | `4fd4e3f` | 140922 | 60 | 32,869,465 | 0 | 2.6, 1.02 and 2.6 s |
| 10x | `4fd4e3f` | 140923 | 60 | 34,564,668 | 0 | 2.8 s |
| One machine, 1x | `4fd4e3f` | 140931 | 260 | 9,159,253 | 0 | **Invalid**: on 8 cores shared with the model check, the load generator fell behind. 4.8 s. |
| One machine, 0.25x | `4fd4e3f` | 140932 | 260 | 2,284,106 | 0 | None: 872 ms |
| One machine, 0.25x | `ee2f009` | 144953 | 260 | 2,284,611 | 0 | None: 360 ms |
| **1x** | `ee2f009` | 144951 | 600 | 21,464,642 | 0, both checkers | None in 450 s on fast disks: 869 ms. 4.4, 2.4 and 4.3 s in 150 s on limited ones. |
| **10x** | `ee2f009` | 144952 | 60 | 33,730,984 | 0 | Reports only: 1.2, 1.005 and 1.4 s. Requests: 505 ms. |

The hosts withheld 359, 36, 107, 593, 94, 170 and 827 s of processor time from replicas 0 to 6 in the 20 minutes, and 0 to 36 s per replica in
each of the first three runs at 10x. In the last two runs they withheld 225, 4, 121, 178, 200, 255 and 119 s, and 68, 0, 7, 1, 11, 4 and 21 s.

### The 20-minute run

It had 1% loss from 268 to 498 s and from 1,051 s on, and limited disks from 901 s on. Three of its 4 power losses of all 7 began with a
simultaneous SIGSTOP, because the power was cut site by site. The first came late, and so lasted 44 s. A partition of 3 against 4 also came
late, at 78 s, so the interval in which silence counts as a partition was extended from 75 to 83 s. Service resumed 1.2 to 1.3 s after a power
loss, and 4.0 s on limited disks. After that partition requests took 0.5 s, but some reports 2.6 s, which is the time for which reports are
shed. `ee2f009` no longer takes an outage for an overload.

| Time, s | Longest request and report, s | Cause |
|---|---|---|
| 6 | 0.3, 1.1 | 3 reports of one load machine, after a delay of 0.2 s on that machine alone. Ticks were regular. Not traced. |
| 933 | 1.6, 3.1 | Two pause 0.2 s after two liars restart. The 5 voters decide ticks in bursts, since each needs every slow disk. |
| 992 | 1.2, 2.3 | After the power loss, the last processes take 1.3 to 2.8 s to open their disks. |
| 1,003, 1,127, 1,142 | 2.8, 3.0 | Two stop within 0.5 s of the start of two others, which take up to 2.8 s to vote. |
| 1,067 | 1.9, 2.3 | Two lie 1.8 s after the start of two others, one of which takes 2.4 s to open its disk. |
| 1,170 | 4.1, 4.7 | The same after 3.1 s, and one takes 8.1 s. |

Devices that reach only 3 replicas waited at most 623 ms on fast disks, and up to 3.3 s in 8 episodes on limited ones, mostly while one of
their replicas restarted. A process opened its intact disk in a median of 0.2 s and at most 0.4 s, and on limited disks in
0.6 and 8.1 s, although that needs only 6 operations. The cause is unknown. The supervisor shares that disk, and copies the data directory during longer crashes.

### 10x

Four of the 5 episodes have one cause. Two replicas fail 0.8 to 2.1 s after two others return from 3 to 5 s of absence. Those first fetch and execute
what they missed, and so vote only 1.9 to 3.9 s after their start; the distant replica is the slowest. The wait of 1.02 s, under `false_input_sets`, was not traced.

### After the last fixes

The 10-minute run had one power loss of all 7 (recovery in 1.3 s), two partitions (0.5 s after the one without a quorum), 1% loss from 301 s on, and
limited disks from 452 s on. Each of its 3 episodes began within 3.1 s of a start that took 2.4 to 3.8 s to open the disk. Devices that reach only
3 replicas waited 4.3 s once, when one of those took 4.0 s.

The schedule at 10x happened to have no long absence, so **the earlier 2.8 s was not fixed, only not provoked**. Its late reports came under
`partial_proposal`, `implementation_bug` and `late_proposal`. Ticks never stalled and no overload was reported, but under the first and last they were
decided at a quarter of their usual rate. The host withheld 14% of replica 0's processor time. The cause was not established. No schedule at 10x drew `adaptive`.

### Review, model check, defects and fuzzing

Reading the changes to the start-up rule, session hints and storage found no wrong answer or lost data. One replaced test was less strict: that of
overloaded links allowed a report 2 s if it was sent 3 to 4 s after the overload. Its limit is now exact.

No model had a violation: `instance` with 5 ballots (32,308,272 states) and with a correct owner, and `restart` with 5 ticks (102,826,249), 6 ticks and
lost disks (21,301,189), a window of 2 ticks (18,486,926), and `old-after-lie` with 4 ticks (16,138,608). With 5 ticks that last one was stopped unfinished after
28 minutes and 38 GB. The models' code did not change afterwards. The named check found each of the 14 seeded defects at `4fd4e3f` and at `ee2f009`, by seed 114 at the latest.
Each search stopped at its first finding, so the counts per 1,000 seeds were not measured again. Eleven fuzz targets ran for 40 s each at
`4fd4e3f` without a failure, from 13,578 inputs (`peer_messages`) to 4.9 million.
