# The figures of 0.1.0

*This entry describes the leader-based ordering protocol of 0.1.0, which [parallel sets](../docs/design.md#agreement) replaced.*

1x is 4,000 trains and 60,000 sensors: 32,000 inputs a second. A **wait** runs from an input's scheduled send
time until its device has verified 3 matching answers. Every run on one machine had syncs on, all four implementations, one
key per device, uneven traffic, and its whole history checked, without a violation. The longest wait is over
requests and reports, and includes the moment at which the faults begin.

| Machine | Description |
|---|---|
| A | A 32-core AMD EPYC virtual machine without AVX-512 IFMA, running nothing else |
| B | A 32-core AMD EPYC virtual machine with AVX-512 IFMA |

All 7 replicas and the load generator share the machine and its disk. *Direct* is one connection set per train
and per 100 sensors. Loads above 1x use 64 connection sets. *Four sites* adds round trips of 20 ms between sites
and 10 ms to devices. Runs last 6 to 24 s, so they say little about rare stalls. Figures are from machine A and
commit `7d2de0f`, unless stated otherwise.

```sh
cargo build --release
scripts/benchmark.py --duration-s 9 direct direct:pause four_sites:pause 20x:crash 30x:crash
scripts/benchmark.py --duration-s 18 50x:crash
scripts/benchmark.py --duration-s 6 direct:catch_up 10x:catch_up
scenarios/run_matrix.py --duration-s 8 --filter '(one_site|four_sites)/(plain|consecutive)'
```

## Against the targets

| Figure | Target | Measured | |
|---|---|---|---|
| Longest wait when 2 replicas turn faulty, 1x direct | 120 ms | [18 to 110 ms](#byzantine-faults), by kind of fault | Met on an idle machine |
| The same on four sites | 350 ms | [176 to 325 ms](#byzantine-faults), by kind of fault | Met |
| p50 and p99.9 without faults, 1x direct | 3.5 and 20 ms | 5.2 to 5.4 ms, and 14 to 17 ms | p50 missed: [syncs and message delays](#one-request) |
| p50 with 2 faulty replicas, over p50 without | 1.5 | At most 1.37 on one site, and 1.23 on four | Met on an idle machine |
| Load with every wait under 1 s while 2 replicas fail | 50x | [50x in 9 runs of 12](#load) | Met, except in a machine's first run |
| Load with 2 cores per replica, over BFT-SMaRt's | 10 | [10.0 to 12.5](#bft-smart) | Met, narrowly |
| Load on separate machines while a site fails | 10x | 10x, with longest waits of 1,048, 940 and 365 ms | Missed in 1 run of 3: the returning site's first views |
| Cost per replica, 1x direct | 1 core, 256 MiB | 1.07 to 1.09 cores, 113 to 125 MiB | Cores missed: [most inputs are a packet each](#one-input) |
| CPU per input and replica at 50x | 1.5 µs | 1.37 to 1.45 µs | Met |
| Catch-up from an empty disk with 2 liars, 1x and 10x | 1 s and 5 s | 279 to 371 ms, and 400 to 711 ms | Met |

## Against the baseline

Three alternating runs of 9 s with different seeds, in run order. Replicas 0 and 1 fail for the middle 3 s. The
baseline is `b76cf6c`, tagged `baseline`: the first commit that ran the whole job.

| Case | Figure | Baseline | Current |
|---|---|---|---|
| 1x direct | p50, ms | 5.8, 5.4, 5.3 | 5.4, 5.3, 5.2 |
| | p99.9, ms | 26, 15, 21 | 14, 14, 17 |
| | Peak MiB per replica | 62, 64, 67 | 113, 125, 117 |
| 1x direct, pause | Longest wait, ms | 37, 33, 44 | 45, 41, 34 |
| 1x four sites, pause | p50, ms | 78, 78, 77 | 74, 74, 73 |
| | Longest wait, ms | 201, 211, 178 | 182, 201, 193 |
| | Cores per replica | 0.55, 0.54, 0.52 | 0.65, 0.65, 0.62 |
| 20x, crash | p50, ms | 23, 24, 23 | 18, 16, 16 |
| | Longest wait, ms | 885, 197, 332 | 86, 101, 77 |
| 30x, crash | p50, ms | 465, 60, 116 | 33, 29, 30 |
| | Longest wait, ms | 9,875, 369, 1,745 | 314, 137, 114 |

The current version carries about twice the load, and withstands attacks that the baseline does not. At 1x it is
no faster, and uses twice the memory because it maps a reserve at start-up.

## Load

Replicas 0 and 1 crash a third into the run, and return after another third. Twelve runs of 18 or 24 s at 50x, on three machines. The last three are of commit `f7679a3`.

| Run on its machine | p50, ms | Longest wait, ms |
|---|---|---|
| First | 226, 243, 373 | 4,642, 3,465, 3,765 |
| Later | 61 to 81 | 450, 399, 431, 488, 638, 436, 588, 428, 501 |

A replica uses 3.1 to 3.5 GiB at 50x. The likely cause of the first row is a virtual machine whose host maps memory on first
use, which can cost 4 ms per MiB. On a host that takes free pages back, such as machine B's, no 50x run has met the deadline.

Above its capacity a cluster keeps ordering. Requests have priority, and sensor reports wait for seconds. With one core per replica it carries 24x.
Offered 80x for 100 s (`scenarios/overload.toml`, commit `0afa9f7`, one run), a replica grew from 703 to 1,111 MiB, waits reached 36 s, no answer was
wrong, and waits were under 1 s again 3 s after the load fell.

## Byzantine faults

All figures are at 1x direct. Replicas 0 and 1, which are consecutive leaders, turn faulty mid-run.

One site, machine A, commit `0afa9f7`, 3 runs of 6 s:

| Fault | p50, ms | Longest wait, ms |
|---|---|---|
| None | 5.9, 5.5, 5.6 | 29, 23, 24 |
| `crash` | 5.4, 5.8, 5.5 | 29, 34, 46 |
| `wrong_replies` | 5.8, 5.9, 6.0 | 24, 24, 21 |
| `equivocate` | 5.7, 5.7, 5.5 | 22, 22, 21 |
| `late_proposal` | 5.9, 5.9, 5.9 | 82, 81, 49 |
| `late_proposal`, withheld | 5.8, 5.6, 5.6 | 109, 106, 110 |
| `partial_proposal` | 5.7, 5.7, 5.7 | 22, 18, 41 |
| `false_input_sets` | 5.6, 5.5, 5.6 | 21, 19, 21 |
| `flood` | 5.7, 5.6, 5.7 | 24, 18, 26 |
| `duplicate_identity` | 6.9, 6.7, 6.8 | 47, 33, 25 |

Those p50 figures cover the whole run, of which the first third has no fault. Over the faulty period alone, at commit `2171894`, the highest
ratio was 1.37, for `duplicate_identity`. While other work kept machine B's load average between 27 and 54, 4 of 25 runs with faults exceeded 120 ms,
the worst with 244 ms, and 5 exceeded the ratio of 1.5. One run without any fault took 803 ms there, and was not traced.

Four sites. Machine A has 3 runs of 7 s at commit `2171894`. Machine B, under that other work, has one run at `7d2de0f` and one at `f7679a3`, or only the latter.

| Fault | Machine A: longest wait, ms | Machine B: p50, ms | Longest wait, ms |
|---|---|---|---|
| None | | 83, 85 | 196, 189 |
| `crash` | | 90 | 305 |
| `pause` | | 92 | 238 |
| `wrong_replies` | | 90, 94 | 230, 208 |
| `equivocate` | | 89, 92 | 214, 218 |
| `late_proposal` | | 94, 96 | 314, 305 |
| `late_proposal`, withheld | 276, 261, 260 | 95 | 325 |
| `partial_proposal` | | 94, 88 | 228, 211 |
| `false_input_sets` | | 84, 90 | 205, 207 |
| `flood` | 180, 178, 176 | 88, 79 | 220, 191 |
| `duplicate_identity` | 203, 235, 219 | 102, 97 | 278, 232 |

Withheld proposals cost two timeouts of
at least 40 ms each, so they leave little margin. On four sites, the longest wait without faults is twice the p50, because a sensor
holds back a `clear` until its `occupied` is acknowledged.

The whole matrix of 194 cases ran once at commit `7d2de0f`, with 20 trains or 500 sensors per connection, each case
on one 8-core virtual machine. All passed. The longest wait was 391 ms on one site and 767 ms on four. That was a flood of requests just
below the limit for disconnection, on 100 Mbit/s links. It took over 1 s in 2 of 24 earlier runs with the same budgets, both on the slowest
of 8 such machines. The [journal](longest-wait.md) has the causes and what each change gained.

## BFT-SMaRt

Machine B, commit `7d2de0f`, with each of 7 replicas pinned to the same 2 cores for both systems, and the clients on the other 18. The systems
alternated for 3 rounds. Builds and tests shared the machine. BFT-SMaRt is commit `681cec8c` with a synced log, `numrepliers = 0` and batches of
up to 16,384. Its 64 open-loop clients send 48 bytes, share a write for 8 ms and wait for 3 replies. After 44 s of warm-up, its load rose by 8,000/s every 5 s.

```sh
scripts/benchmark.py --duration-s 10 --append $'[replicas]\ncores_per_replica = 2' 20x 25x 30x
```

| | BFT-SMaRt | Vumara |
|---|---|---|
| Work per input | Orders it, logs it and replies over plain TCP, without authenticating, executing or signing it | Checks a per-device MAC, votes on it, orders it, logs it, executes it under a safety monitor, and signs or authenticates the answer |
| Highest load with every wait under 1 s | 72,000, 80,000 and 64,000/s | 800,000/s (25x) in each round |
| Longest wait at that load | 414, 835 and 559 ms | 293, 331 and 320 ms |
| Longest wait at the next load | 2.1, 2.7 and 1.3 s | 1.8, 2.6 and 1.9 s, at 960,000/s |
| CPU per input and replica | About 22 µs in a tuning run, mostly in its client socket threads | 1.8 to 1.9 µs |

The ratios are **11.1, 10.0 and 12.5**, with steps of 10 to 20% on both sides. In 3 earlier rounds with more interference, BFT-SMaRt held 64,000/s,
and Vumara's longest waits at 25x were 1,270, 406 and 871 ms. An earlier measurement of BFT-SMaRt's peak throughput gave 85,000 to 95,000/s,
against which the ratio is 8.4 to 9.4. The [journal](other-measurements.md) has every run.

## Other commands

Machine B while builds and tests shared it, commit `7d2de0f`, from `scripts/time_commands.py 1 50`. Each range is over 3 runs at 1x, and 2 to 5 at 50x.

| Command | 1x, s | 50x, s | 1x, peak MiB | 50x, peak MiB |
|---|---|---|---|---|
| `init`, with device keys | 0.21 to 0.31 | 3.6 to 5.2 | 25 | 421 |
| `layout generate`, binary | 0.05 to 0.06 | 2.2 to 3.1 | Under 23 | 431 |
| `layout generate`, JSON | 0.12 to 0.14 | 3.9 to 6.4 | Under 23 | 407 |
| `layout check`, binary, the form that replicas load | 0.02 to 0.03 | 0.6 to 0.9 | Under 23 | 328 |
| `layout check`, JSON (433 MiB at 50x) | 0.16 to 0.19 | 8.4 to 15.9 | 55 | 1,802 |
| Start of all 7 from genesis, until ready; memory per replica | 0.55 to 0.57 | 4.1 to 5.0 | 81 | 1,395 to 1,843 |
| The same from a checkpoint and its log | 0.57 to 0.59 | 1.8 to 2.5 | 83 | 2,626 to 2,711 |
| `status` | 0.01 to 0.02 | 0.01 to 0.06 | Under 23 | Under 23 |
| History check: 0.32 million inputs, and 21 to 30 million | 0.13 to 0.14 | 2.4 to 6.7 | 263 | 3,865 to 5,815 |

No command's memory was seen to grow faster than its input. Two times do: checking JSON takes about 70 times as long at 50x, and generating a
binary layout about 55 times. A start of the whole cluster includes 0.5 s of waiting for a finalization.

## One request

Medians over the views of one run of `scripts/critical_path.py`:

| Step | µs |
|---|---|
| Waiting for the next input set: half a view | 1,538 |
| Sets signed, sent, verified and merged | 481 |
| Leader's sync | 303 |
| Proposal sent, and verified | 455 |
| Voters' sync | 535 |
| Notarize votes sent and verified | 313 |
| Finalize sync | 512 |
| Finalize votes sent and verified | 305 |
| Executed and signed | 237 |
| The rest of the p50: both device hops, and the client's 3 signature checks | About 600 |

The roofline for 6 message delays, 3 syncs and the signatures is about 2.5 ms. The steps from set to answer take
3.2 ms, and waiting for the set adds half as much again. Shorter views do not help, because their syncs
delay the previous view's finalization. The [journal](latency.md) has what was tried.

## One input

At 50x a replica spends 1.4 µs of CPU per input, against an estimated roofline of 0.9 µs. In one profile of 50x on machine B, between checkpoints:

| Threads | ns per input |
|---|---|
| Ordering: pool, sets, hashing, peer links and log | 450 |
| Devices: sockets and two MACs | 400 |
| Execution, with the safety monitor | 350 |

The largest items are cache misses on per-device tables, at 40 to 70 ns each. A view's three steps run one after another on different
replicas: building the sets, merging them, and verifying the proposal. They and execution each allow about 2.3 million inputs a
second, and draining a backlog needs spare capacity. The [journal](load-on-one-machine.md) has each change's gain, and what failed.

At 1x direct an input costs 32 µs. In a profile on machine B, half of that is the device threads, mostly in the kernel for one packet in and
one out (the roofline is 14 µs). Most of the rest is the syncs and signatures of 320 views a second. With `view_interval_us = 2500` and
`poll_interval_us = 400`, an earlier commit needed 0.93 to 1.05 cores, for 0.5 ms more p50.

## Simulation

`vumara-harness simulate --count 100000 --thread-count 24`, at commit 0afa9f7, took 8 min 46 s on a shared 32-core
AMD EPYC virtual machine. It covered 164 hours of virtual time, 20.3 million inputs and 14.5 million views under
faults, at least 100 in each seed.

**All 100,000 seeds pass.** The system was tuned on those seeds, so the table also shows 200,000 that were run only
afterwards, at commit 19dfcf3. The later changes concern large sets and real sockets, and left every figure of the
first 100,000 unchanged. Of the 200,000, **2 miss the deadline**, and none breaks safety.

| A seed's longest wait that the deadline counts | Seeds 0 to 99,999 | Seeds 2,000,000 to 2,199,999 |
|---|---|---|
| Under 200 ms | 85,300 | 170,843 |
| 200 to 500 ms | 14,546 | 28,848 |
| 500 to 800 ms | 151 | 300 |
| 800 ms to 1 s | 3 | 7 |
| Over 1 s | 0 | 2 |
| Longest | 939 ms | 1,786 ms |

In seeds 0 to 99,999, the longest recovery, counted from the restart, was 1.30 s.

The longest waits that remain need a replica that takes 20 ms per batch, and a device that cannot do without it:

| Case | Wait |
|---|---|
| Seed 2037065: all replicas restart, 4 of the 5 correct ones replay 91 batches at that speed, and the faulty ones answer wrongly. | 1,786 ms |
| Seed 2151820: a device reaches only 3 replicas, of which 2 are that slow, and the faulty ones send false input sets. At commit f1c752c this seed takes another course and passes, but nothing addresses its cause. | 1,047 ms |
| A device loses all but 3 replicas, of which one has been that slow for 1 s, or for 2 s. It waits for that replica's backlog, at most until the next checkpoint. This was a fixed schedule, with checkpoints every 8 s. | 1.3 s, or 3.6 s |

Coverage, of seeds 0 to 99,999, counts observed effects, not scheduled faults.

| Effect | What is counted | Seeds | Count |
|---|---|---|---|
| `loss` | Messages lost at random | 22,258 | 27,120,268 |
| `selective_loss` | Messages lost for their kind | 32,723 | 70,555,378 |
| `duplication` | Messages delivered twice | 62,693 | 176,135,003 |
| `reordering` | Messages that overtook another | 61,418 | 100,854,289 |
| `delay` | The same, under delays of up to 300 ms | 21,143 | 6,687,368 |
| `partition` | Messages cut off | 16,693 | 39,188,100 |
| `one_way_partition` | The same | 11,718 | 16,074,208 |
| `non_transitive_partition` | The same | 27,743 | 163,739,469 |
| `clock_step` | Starts with a wrong wall clock | 20,862 | 132,222 |
| `pause` | Running processes paused | 22,996 | 145,654 |
| `crash` | Processes killed | 54,905 | 335,907 |
| `power_loss` | Processes that lost power | 59,803 | 416,156 |
| `total_outage` | Times that all processes were down | 30,697 | 57,309 |
| `crash_between_actions` | Crashes with actions of a poll left | 57,038 | 109,916 |
| `unsynced_record_loss` | Log records lost | 66,725 | 801,604 |
| `unsynced_snapshot_loss` | Snapshots lost | 22,436 | 68,560 |
| `wiped_disk` | Disks damaged in that way | 11,272 | 18,770 |
| `rolled_back_disk` | The same | 11,155 | 18,466 |
| `corrupt_log` | The same | 11,232 | 18,721 |
| `corrupt_snapshot` | The same | 11,222 | 18,621 |
| `full_disk` | Processes stopped by a failed write | 18,782 | 79,802 |
| `slow_disk` | Slowed writes | 19,299 | 1,507,845 |
| `slow_execution` | Slowed batches | 17,990 | 1,153,004 |
| `defect` | Batches that an implementation got wrong | 10,600 | 60,225 |
| `twins` | Votes sent by a second process with the same key | 21,450 | 14,596,025 |
| `mutation` | Messages altered and signed again | 26,261 | 76,578,467 |
| `equivocate` | Deviations of that Byzantine behaviour | 10,028 | 3,635,188 |
| `late_proposal` | The same | 7,748 | 97,796 |
| `partial_proposal` | The same | 7,789 | 127,348 |
| `false_input_sets` | The same | 9,696 | 1,766,617 |
| `withheld_votes` | The same | 11,172 | 8,858,334 |
| `lying_state_transfer` | The same | 19,434 | 79,575,320 |
| `flood` | The same | 11,471 | 5,818,482 |
| `wrong_replies` | The same | 10,487 | 2,841,042 |
| `device_isolation` | Device writes and answers lost | 34,331 | 3,420,809 |
| `answer_with_three_replicas` | Answers to a client that reached only 3 replicas | 24,000 | 806,098 |
| `device_restart` | Client restarts | 24,080 | 74,611 |
| `rejoin_by_nonce` | Starts that ended in that way | 30,607 | 54,989 |
| `resume_from_log` | The same, the cluster's first start included | 100,000 | 862,035 |
| `old_disk_exposed` | Rolled-back disks that a peer exposed | 2,292 | 2,588 |
| `state_transfer` | Snapshots restored from peers | 22,587 | 53,896 |
| `restore_after_alarm` | Restores after a defect | 4,468 | 17,964 |
| `log_pruning` | Prunings | 99,998 | 13,116,057 |
| `view_timeout` | Timeouts at correct replicas | 86,778 | 1,677,231 |
| `notarized_and_nullified` | Views with both certificates | 31,832 | 51,835 |
| `equivocation_proof` | Proofs held by correct processes | 34,445 | 371,944 |
| `granted_block` | Blocks granted | 100,000 | 1,703,056 |
| `obstructed_request` | Requests that met an obstacle | 100,000 | 3,606,083 |
| `train_movement` | Blocks entered | 99,990 | 1,482,061 |

### Seeded defects

`experiments/seeded-defects/run.sh` applies each patch beside it to a temporary copy of the source, and
runs 1,000 seeds. It fails unless the check that the patch names fails. Production code has no switch
for any of them. These counts are from commit f1c752c.

| Defect | Named check | Seeds in which it failed | Also failed, among others |
|---|---|---|---|
| A quorum of 4 | `agreement` | 49 | `certificate_conflict` 126, `history` 11 |
| Finalize after nullify | `vote_conflict` | 636 | `certificate_conflict` 264, `agreement` 11 |
| A reply on notarization | `agreement` | 47 | `history` 6 |
| A certificate of 2 replies | `history` | 1,000 | `collision` 45 |
| A duplicate signer counted | `certificate_conflict` | 44 | One more seed exceeds the script's memory or time limit. |
| An input accepted on 2 votes | `input_authenticity` | 66 | `history` 57 |
| A vote sent before its sync | `vote_durability` | 1,000 | |
