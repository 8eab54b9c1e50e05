# Separate machines: packet loss and returning sites

*This entry describes the leader-based ordering protocol of 0.1.0, which [parallel sets](../docs/design.md#agreement) replaced.*

## The problem

The harness emulates delay and partitions on one machine, but no packet loss and no congestion control. The first run on separate virtual
machines (four sites, 1,500-byte MTU, 6 clusters for 640 s each, commit `462518c`) had 80 s of 1% loss, during which pairs of replicas failed.

Neither checker found a safety violation in 133 million inputs. But with loss **and** 2 faulty replicas, waits reached 2.4 to 10.3 s in all
6 clusters, and the second checker counted 2.2 million waits over 1 s. Two smaller findings looked alike: 1.2 to 2.2 s in 5 clusters when a
site was cut off 4 s after the loss had ended, and 1.07 s once with 2 faulty replicas.

A trace showed views of 100 to 600 ms, nearly all of it spent on the transfer of one set or one proposal. `ss` showed why: a connection
carried 0.65 to 1.2 MB/s. 1x is about 0.26 MB/s of encoded inputs, but a view sends them over two links in sequence, and with exactly 5
replicas it waits for the slowest of 4 links both times. A slow view makes the next set larger, so the backlog never drained. With 7
replicas the two slowest links do not matter, which is why loss alone was harmless.

## Options

Each row is 1x for 70 s with 1% loss on everything that replicas send, and one site paused for the last 60 s. Each figure is one cluster.

| Change | Congestion control of the machine | Report p50, ms | Longest wait, ms |
|---|---|---|---|
| None | BBR | 2,261; 3,015 | 26,645; 35,828 |
| None | CUBIC | 7,733 | 64,816 |
| `min_timeout_ms = 300` | BBR | 2,441 | 35,429 |
| Minimum retransmission timeout 20 ms | BBR | 2,458 | 25,564 |
| Both of those | BBR | 3,293 | 22,028 |
| DEFLATE | BBR | 198; 206 | 1,415; 1,813 |
| DEFLATE | CUBIC | 2,425 | 25,612 |
| DEFLATE, `min_timeout_ms = 300` | BBR | 206 | 3,333 |
| DEFLATE, retransmission timeout 20 ms | BBR | 202 | 1,465 |
| DEFLATE, no early sets | BBR | 224 | 10,434 |
| **DEFLATE and lanes** | BBR | 93; 94; 100 | 364; 374; 409 |
| **DEFLATE and lanes** | CUBIC | 99; 96 | 495; 639 |
| DEFLATE and lanes, `min_timeout_ms = 150` | BBR | 100 | 360 |

Compression shrinks recorded batches by a factor of 1.6 to 2.5, and zlib's level 6 gains only 1 to 4% over level 1. Lanes are 8 extra
connections per peer, which carry up to 7 fragments and their XOR. Lanes without compression, other lane counts, lanes without parity and
lanes on BBR were not measured. They select Reno, since BBR paced each connection at about the rate of its earlier messages.

The cost is 48 more sockets per replica, their heartbeats, and a parity fragment: a seventh more bytes for large messages, and twice the
bytes for the smallest. Clusters with a round trip under 5 ms use neither change.

Not tried: a column-wise input encoding (an estimated 1.5 times smaller again), and sets that name only devices, since the leader already has
most inputs.

## Wrong guesses

- "Loss-based congestion control is the limit, so select BBR." The machines already ran BBR. It is better than CUBIC here, but the
  estimate that it paces by comes from the application's own small bursts.
- "Lost last packets wait 200 ms for a retransmission, and views time out too early." Changing either left the collapse as it was.
- "Halving the bytes is enough." It ended the collapse on BBR only, and missed the deadline there too.

## What the next runs found

With lanes, 6 clusters ran a schedule with every fault kind for 450 s each (commit `33aa8e9`, 94 million inputs, no safety violation). The
longest waits were 0.81, 0.88, 1.10, 1.30, 1.72 and 2.27 s.

| Wait | Cause | Change |
|---|---|---|
| 1.72 s and 1.10 s, a site cut off under loss | A replica that had equivocated earlier kept one of the 2 suspect entries for ever, so one replica of the failed site was never skipped. The same clusters showed 0.5 s whenever a site was paused. | Silent leaders rank above convicted ones. |
| 1.30 s, a flood of requests and a late leader under loss | Inferred from the timing: the first 16 MiB of responses to the flooder were compressed on the ordering thread, and lanes let them fill the machine's link. | Only sets and proposals use compression and lanes. |
| 2.27 s | The schedule. A partition between two sites began just as a replaced replica started, so only 4 caught-up replicas were connected. | That partition moved to another time. |
| 0.61, 0.75 and 1.46 s, when a site returned, with 600,000 sensors and 4,000 trains | The site was heard at once, so it led views before it had the state to vote. | A replica that is catching up asks to be skipped. At 10x the return then no longer stood out from the other seconds. |

The last run was meant to be 10x: its scenario lacked `train_count`. The next one missed its fault, which was scheduled too late, and
serves as the fault-free figure for 10x.

Review found that the first version of compression let one faulty peer stall the ordering thread for 1.9 s with a frame of empty DEFLATE
blocks, and that the smoothed round trip switched it on for an overloaded cluster on one machine. Both are fixed.

## The first complete check, and slow disks

Commit `a443ff2` repeated the schedules of the first 3 of those clusters, which include the 1.72 s and 1.30 s cases. The longest waits were
432, 444 and 404 ms, in 47 million inputs without a safety violation.

That run showed no trace of its slow disks, so the sync time was measured afterwards: 1.2 ms. The limit of 450 operations a second was
calculated for 20 ms at 9 operations per sync, but a log sync takes about 3, and a cluster on four sites syncs only about 60 times a second.
The fault had therefore had little or no effect in any run. Measure a fault's effect before trusting it.

At 80 operations a second on all 7 disks, the mean sync took 9 to 14 ms and waits reached 1.31 s, with a peak every 8 s. That is the
checkpoint interval: all replicas write a snapshot, a manifest and recycled segments at the same moment, from the same budget.
[storage.md](storage.md) has the changes that followed.

## The second check

Its schedule added rolled-back and corrupt disks, a second process with a replica's key, and faulty devices. It also lets the next fault
begin 3 to 6 s after a repair, on other replicas. Its findings at 1x needed such a sequence: no fault caused them alone.

| Commit | Inputs | Safety violations | Longest wait outside slow disks | With disks at 60 operations a second |
|---|---|---|---|---|
| `a0ff9ec`, schedule 1 | 18.5 million | 0 | 2,313 ms | 1,493 ms |
| `b1f873e`, schedule 2 | 15.9 million | 0 | 938 ms, until the driver's mistake below | Not reached |
| `fe570d4`, schedule 2 | 15.1 million | 0 | 972 ms | 1,138 ms |
| `9a70d47`, schedule 1 up to its slow disks | 10.1 million | 0 | 340 ms | Not run |
| `7d2de0f`, schedule 2 | 18.2 million | 0 | 1,081 ms | 945 ms |
| `92538e0`, schedule 2 | 16.8 million | 0 | 710 ms | 839 ms |
| `f7679a3`, schedule 2, stopped for a newer commit | 10.5 million | 0 | Not evaluated | Not evaluated |
| `0afa9f7`, schedule 2 | 16.6 million | 0 | 677 ms | 839 ms |
| `0afa9f7`, schedule 3 | 16.5 million | 0 | 1,324 ms | 1,132 ms, at 50 operations |

| Wait | Sequence | Cause | Change |
|---|---|---|---|
| 2,313 and 1,807 ms | Under 1% loss, one site returns from a partition. Then another receives nothing, or loses power. | The timeout came from the median over 7 leaders, of which up to 4 had stale samples. It stayed at 114 to 127 ms on some replicas while others measured 200 to 300 ms, and with exactly 5 replicas one nullify vote prevents a finalization. The site that received nothing was still heard, so it was not silent. | The third highest sample; the full timeout while 2 peers are silent; a peer that echoes no heartbeat is silent. The same sequence then took 291 and 246 ms. |
| 938, 972 and 1,081 ms | 2 replicas flood and are repaired. 3 s later a third restarts. | The repaired replicas were still serving their penalty, so they had to reconnect and catch up when the quorum needed them. | Shortening the longest penalty from 32 to 8 s did not help. Lifting it as soon as the links for a quorum are missing gave 710 and 677 ms. |
| 1,324 ms | The same under 1% loss, and 2 others restart. | The penalty was lifted within 0.1 s, but both repaired replicas were 170 batches behind and had to pass the start-up rule. | A probation ends the penalty: see [repaired-replicas.md](repaired-replicas.md) and the third check below. |
| 725 ms | 70 s after that flood, a site loses power. | Proposals that the flooders had sent for future views got them banned when those views came. | They are dropped when the link changes. |
| 1,138 ms | After a flood, with 4 slow disks, 2 replicas stop on a full disk. | Peers showed a repaired flooder its own forged vote, for which it banned them and did not finish starting for 9 s. It became a needed voter just as it finished. Its share of the wait is not known. | A forged vote is not shown. |

Wrong guesses and mistakes:

- "Loss and exactly 5 replicas reproduce the first finding." Six pauses of a site under loss took at most 509 ms. Only the earlier partition
  reproduced it, at 1,299 ms.
- "The lanes do not return after a partition." `ss` showed all 8 to every peer.
- The run of `b1f873e` halted for good at a power loss of all 7, with one rolled-back and one corrupt disk. The driver had restored a third
  replica's directory 100 s earlier without syncing it, so the power loss emptied its `metadata`. Three lost disks halt a cluster, as
  documented. The driver now syncs what it restores. An operator who copies a data directory into place must do the same.
- Two waits of 670 ms in the run of `fe570d4` left no trace in any replica's progress. The load generator's machine was still checking the
  previous history, so later runs used separate machines for that.

### A returning site at 10x

| Commit | Longest wait in each run, ms |
|---|---|
| `05782be` | 547 |
| `7d2de0f` | 7,042; 3,092; at least 5,688 (one load generator's share) |
| `0afa9f7` | 1,048; 940; 365 |

At `7d2de0f` all 3 runs collapsed 4 to 5 s after the site had returned, when its replicas began to lead again. Views took 0.5 to 1 s,
timeouts stayed near 150 ms, and 300,000 to 500,000 inputs were pending. Two changes followed, and were measured only together: the leader
leaves out oversized sets after a wait for votes, and very large sets lift the cap on the timeout. The collapse is gone, but the return
still costs up to 1 s. The machines showed much steal time in the later runs, so the single run of `05782be` does not prove that it was better.

The runs of `0afa9f7` failed the `order` check. The 6 load generators had run for over an hour without clock synchronization, and were up to
190 ms apart, against a declared 50 ms each. Measure the offsets before each run, and pass them as `--clock-uncertainty-ms`.

### A limit on operations is not a sync time

The faults call for about 20 ms per sync, but these machines can only limit operations per second. The mean sync time then depends on how
often the replica syncs: it rises until the disk keeps up. Code that syncs less needs a lower limit to measure the same 20 ms.

| Operations a second, on all 7 | `a0ff9ec`: mean sync, longest wait | `fe570d4`: mean sync, longest wait |
|---|---|---|
| 80 | 9 to 19 ms, 995 ms | |
| 60 | 12 to 29 ms, 1,364 ms | 12 to 14 ms, 747 ms |
| 50 | | 17 to 25 ms, 1,111 ms |
| 45 | 25 to 50 ms, 2,180 ms | |
| 42, with a site paused | | 20 to 31 ms, 2,100 ms |

Each figure is one interval of 4 to 40 s. The check therefore reports a limit on operations, and also a constant delay of 20 ms.

## The third check

The driver was written anew, and first had to reproduce the two misses of `0afa9f7` on the unchanged code. The fixes were not run on these
machines before the check itself, so nothing was tuned on its schedules. Each figure is the longest wait of one occurrence.

| Sequence | Before the fixes, ms | `f1c752c`, ms |
|---|---|---|
| Under loss, 2 flooders are repaired, and 2 others are killed 3 s later | 1,084; 445 | 452; 199; 303; 223 |
| 4 disks at 50 operations, 2 late leaders are repaired, and 2 others fail | 849; 919 | 839; 810 |
| All 7 disks at 50 operations, any fault on 2 replicas | 877 to 1,114, in 4 faults | 668 to 1,358, in 14 faults, of which 4 exceed 1,000 |
| 10x while a site is cut off and returns | 10,803; 15,020 | 733; 22,204; 26,172 |

The probation removes the first miss. The second did not reproduce on the old code, so its pass proves little. The rules for stalling disks
lowered the median with all 7 limited from 257 to about 205 ms, and the mean sync from 15 to 23 ms to 7 to 13 ms. They did not lower the
worst wait. All 5 misses came within about 2 s of the start of two replicas. In 4 of them ordering never stopped for more than about 0.7 s, and
only 1 to 39 inputs were late, so those inputs were probably left out of several batches. That is inferred from status samples, not traced.

The 1,358 ms is partly the schedule's doing. The limit also slowed the driver, so two replicas started 1.5 and 2.3 s late after a power loss,
and were not voting yet when the next two were paused. It is reported as a miss, since only planned outages are excluded.

**10x collapses, and stays collapsed.** At a 1,500-byte MTU each replica's tunnel carries 27 MB/s of replies in 70,000 packets a second,
against 3 MB/s for its peers, and some machines had 10 to 30% steal time. Once views are slow enough for sets to reach 131,072 inputs, they
take 0.3 s to several seconds, with thousands of retransmissions a second, and carry less than arrives. Three triggers were seen:

| Trigger | Runs |
|---|---|
| The first proposals of a returned site, on new lanes | 1 before the fixes |
| The cut, which makes the machines with steal time necessary | 1 before, 1 after |
| No fault: the backlog formed within 16 s of the devices' start-up | 1 after |

Only the first was addressed, and one run of `f1c752c` reached its return in good health. Whether the new timing rules make the other two more
likely is not known: the runs before and after used different machines. Not tried: a smaller limit on sets while views time out.

With the generators' clocks set before each run, they drifted by at most 1 ms in it, and neither checker reported an `order` violation with
10 ms declared. That supports the explanation of the 300,000 violations above.

Mistakes:

- The first flood lasted 9.5 s, and the sequence then took 201 and 732 ms, the latter from the slow disks that followed. The 8 s penalty begins
  about 3 s into a flood, and had just expired. A flood of 4.5 to 6 s leaves it in force at the next fault.
- `late_proposal` and `partial_proposal` were drawn for a replica that was already convicted, and had no effect, presumably because it was skipped.
- A second process that dials the same peers as the first often sends nothing. Giving each its own peers made both vote.

The second checker used to verify signatures only with libsodium, which refuses some that ZIP-215 accepts. It now falls back to the cofactored
equation in plain Python, which only a faulty replica's signature reaches.

## What the tests cover

No test in the repository drops packets, because that needs privileges. `crates/server/src/peer/tests/large_messages.rs` has the mechanism:
a large message arrives while the main link and one lane deliver nothing. The other changes have tests named
`a_failed_site_is_suspected_in_place_of_convicted_replicas`, `a_response_uses_no_lane` and `replica_that_is_catching_up_asks_to_be_skipped`.
To repeat the loss schedule itself, run the replicas and
`vumara-harness load` on separate machines with 20 ms between sites and 1% loss, and send SIGSTOP to the two replicas of one site.

The 30-minute run with one replica down was made twice. Before the change to mimalloc, the replicas' memory went from 65 to 70 MiB in the
first 5 minutes to 70 to 73 MiB in the last, and the longest wait was 337 ms. The last section has the second run, with twice the memory.

## The test network

The machines were connected by tunnels in user space, each on one thread. A first attempt used about 60 connection sets per cluster, with one
write per input. That saturated the load generator's tunnel at about 60,000 packets a second, 20% of them retransmissions, and status
requests timed out before any fault. It was stopped after a minute, and its history was not finished, so it was not checked. The recorded runs
use 9 or 10 connection sets, and inputs share a write for up to 5 ms. Spread over 6 load generators, one
connection set per train works, and so does 10x at a 1,500-byte MTU.

On a 1x history the two checkers agree on the number of inputs and batches. The second one's longest wait was equal or up to 0.3 s shorter
during the collapse. The likely cause, not confirmed, is that the load generator also counts inputs that the client held back and never sent.

## The check of the first release

These figures are for commit `f1c752c`. The cluster had 7 virtual machines (8 AMD EPYC cores each) in four sites, 2+2+2+1, with round trips
of 20 ms between sites and 10 ms to the load generator, and a 1,500-byte MTU. The load was 1x with dispatcher traffic, multiplexed over 11
connection sets. The machines are connected by tunnels, and both vary in speed between runs, by up to a factor of 2.
[Testing](../docs/testing.md#separate-machines) has the commands.

**No answer was wrong. The deadline held except on disks that were limited to 50 operations a second, where it was missed 5 times.**
Each run drew its own schedule with every fault kind, and was made once.

| | Run 1 | Run 2 |
|---|---|---|
| Duration | 501 s | 499 s |
| Inputs checked by both checkers | 17,462,405 | 17,393,107 |
| Safety violations, collisions, unexplained exits | **0** | **0** |
| Waits over 1 s | 1,337 | 41 |
| Recovery after a power loss of all 7, from the fifth process start | 1.5 s | 1.3 to 1.4 s |
| Recovery after a 4 to 3 partition | 0.8 s | 0.8 s |

| Waits outside the deliberate outages | Mean log sync | Median | Longest in run 1 | Longest in run 2 |
|---|---|---|---|---|
| Fast disks, also under 1% loss | 1 to 2 ms | 81 to 84 ms | **490 ms** | **418 ms** |
| A constant 20 ms per sync on all 7 (`slow_disk`) | 20 ms; 37 ms on one replica | 202 to 207 ms | **658 ms** | **554 ms** |
| 4 disks at 50 operations a second | 11 to 19 ms | 199 to 214 ms | **839 ms** | **1,015 ms** |
| All 7 disks at 50 operations a second | 7 to 13 ms | 201 to 208 ms | **1,358 ms** | **1,225 ms** |

A log sync takes about 3 operations, so that limit allows 17 syncs a second. Most are fast, and the rest stall for about 100 ms.

| Missed deadline | Inputs over 1 s | Slow disks | Fault |
|---|---|---|---|
| 1,358 ms | 1,330 | 7 | 2 replicas were paused while 2 others were still starting after a power loss, so only 3 voted for about 0.4 s. Inputs that were due after that took under 1 s. |
| 1,225 ms | 39 | 7 | 2 killed replicas had started again 0.7 s earlier. |
| 1,062 ms | 7 | 7 | 2 replicas had restarted 0.8 s earlier. |
| 1,015 ms | 1 | 4 | The 2 leaders of `partial_proposal` had fast disks, and had restarted 2 s earlier. |
| 1,005 ms | 1 | 7 | 2 replicas had restarted 1 s earlier. |

In the last four, 5 correct replicas were connected throughout.

| Faults in both runs together | Count |
|---|---|
| Power loss, which drops unsynced writes: one replica, one site, all 7 | 2, 4, 4 |
| Partition: one site, one site in one direction, two sites from each other, 4 to 3 | 4, 4, 2, 2 |
| 1% loss of all that replicas send, during other faults | 257 s |
| Limited disks on 4 replicas, on all 7, and 20 ms per sync, during other faults | 92 s, 157 s, 43 s |
| Replica paused, or ended by SIGKILL with its disk intact | 12, 14 |
| Disk full, emptied, rolled back, corrupted | 4, 10, 10, 12 |
| Of those, one rolled-back and one corrupted disk at a power loss of all 7 | 2 times |
| Wall-clock step of 30 s or 1 h, 10 of them across a power loss of all 7 | 16 |
| Machine destroyed and replaced by an empty one | 2 |
| Rolling restart of all 7 | 2 |
| Replicas with `late_proposal`, `partial_proposal`, `implementation_bug`, `flood`, `duplicate_identity` | 10, 10, 10, 8, 6 |
| Replicas with `equivocate`, `false_input_sets`, `lying_state_transfer`, `wrong_replies` | 4 each |
| 105 faulty devices of all 7 variants, during other faults | 6 times 24 s |
| Under loss, 2 flooders are repaired, and 2 others are killed 3 s later | 4 times; at most 452 ms |
| With 4 limited disks, 2 late leaders are repaired, and 2 others fail 4 s later | 2 times; at most 839 ms |

A fault usually began 3 to 6 s after the previous repair, and affected at most 2 replicas, except in the 6 deliberate outages. Only waits that
overlap start-up, or one of those outages and its recovery, are excluded. One `late_proposal`, one `partial_proposal` and two
`duplicate_identity` had no effect. The second process of `duplicate_identity` started from a copy of the first one's disk.

Not run on this commit: one connection set per train, and a limit of 60 operations a second. Never run on separate machines: commands that
need two dispatchers, devices that reach only 3 replicas, and loss together with slow disks. Earlier commits ran for another 200 minutes
(420 million inputs) without a safety violation. The sections above have the missed deadlines that those runs found.

### Higher loads while a site fails

The same replica machines ran 10x (40,000 trains, 600,000 sensors) for 40 s, with about 60 connection sets from 6 load generators. One site
was cut off for 15 s and returned. **2 of 3 runs collapsed, and did not recover before the load ended. These machines do not carry 10x reliably.**

| Run | Inputs | Safety violations | Median wait | Longest wait before the cut | During it | After the return |
|---|---|---|---|---|---|---|
| 1 | 20,359,001 | 0 | 147 ms | 469 ms | 366 ms | 733 ms |
| 2 | 20,040,808 | 0 | 2,261 ms | **15,616 ms** | **22,204 ms** | **16,785 ms** |
| 3 | 19,357,713 | 0 | 1,958 ms | 446 ms | **26,172 ms** | **16,896 ms** |

Run 2 collapsed without any fault, before the measurement began. In both, 3 or 4 replicas lost 10 to 30% of their CPU time to the
host. Once a backlog has formed, batches hold the maximum of about 131,000 inputs, and complete too slowly for the 340,000 a second that arrive.

Both checkers ran on all three histories. The load generators' clocks were set before each run, measured to be within 2 ms of the first
generator's before and after it, and declared as uncertain by 10 ms.

### Thirty minutes with one replica down

This run was not repeated on `f1c752c`. It is `scenarios/soak_one_down.toml` on a build from just before commit `f76212b`,
with 125 trains or 1,875 sensors per connection set, and all processes on one 8-core
virtual machine: 62.4 million inputs, no violation, and a longest wait of 566 ms. Only the Rust checker ran, because the export would not fit
the disk. Disk use is flat. Memory rises at first, and by at most 2 MiB per replica after minute 20.

| Peak of each of the 6 replicas, MiB | Minutes 0 to 5 | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30 |
|---|---|---|---|---|---|---|
| Memory | 106 to 136 | 106 to 136 | 128 to 138 | 132 to 140 | 132 to 140 | 132 to 140 |
| Disk | 22.1 to 22.4 | 22.5 | 22.5 | 22.4 | 22.5 | 22.5 |

## Parallel sets at 10x to 40x

Commit `0db79e0` on the national network, with 8 load machines and `send_interval_us = 20000`, in run order. A run at 1x shared the links
between sites. Each load machine's share was checked alone, and none had a safety violation. Waits are the longest over the 8 shares.

| Run | Seed | Request, ms | Report, ms |
|---|---|---|---|
| 20x, a site pauses | 101 | 515 | 1,063 |
| 20x, then 40x for 30 s | 102 | 1,044 | 4,551 |
| 10x, drawn faults for 60 s | 58101 | 418 | 1,128 |
| 20x, a site pauses | 103 | 357 | 626 |
| 10x, drawn faults for 60 s | 58102 | 2,922 | 4,073 |
| 20x, then 40x for 30 s | 104 | 793 | 3,143 |
| 10x, 2 replicas on one core each | 105 | 282 | 601 |
| 20x, a site pauses | 106 | 578 | 716 |
| 20x, then 40x for 30 s | 107 | 736 | 2,739 |
| 10x, 2 adaptive liars | 108 | 311 | 1,338 |
| 10x, drawn faults for 60 s | 58103 | 5,232 | 6,133 |

The second checker read all 8 shares of the last run, and found only missed deadlines. That run stalled when 2 replicas returned from a power
loss as 2 others began to lie, and when 2 disks filled 0.4 s after 2 liars were restarted. The second fits the rejoin window. Neither was traced.

One share hides misses: the first share alone showed 938 ms for seed 101, and 737 ms for seed 58101. These runs of earlier builds were read
from the first share only, as request and report in ms: 20x with a pause 771/5,340, 1,145/1,696, 337/666, 328/546 and 408/552; 10x with
adaptive liars 295/677; 10x with a flood 381/605.
