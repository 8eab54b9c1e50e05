# The figures of an earlier build

These stood in the manual until it had figures of the present code. [That build](unlanded-ordering-fixes.md) had a few optimizations that the
present one lacks, and no seals or expiry of votes. The runs on separate machines could not be repeated.

| Setting | Meaning |
|---|---|
| One machine | 7 replicas and the load generator share a 32-core AMD EPYC virtual machine and its disk |
| Direct | One connection set per train and per 100 sensors. Loads above 1x use gateways: about 64 connection sets. |
| Four sites | One machine, with round trips of 20 ms between sites of 2+2+2+1 replicas, and 10 ms to devices |
| National network | Seven 8-core machines in four sites, and 8 for the load. Round trips of 10 to 50 ms with jitter, up to 0.2% loss, 150 Mbit/s between sites and a 1,500-byte MTU. Gateways send every 20 ms. |

## The longest wait

At 1x direct, 2 replicas pause, withhold their sets, attack adaptively and flood, one after another within 30 s. 0.1.0 was measured
separately, and faced no adaptive attack. In the last two rows it faced only the pause and the withholding, for 12 s.

| Network | Target, ms | Longest wait, ms | 0.1.0, ms |
|---|---|---|---|
| One machine | 50 | **Missed:** 56, 55, 63 | 117, 106, 106 |
| Four sites | 150 | 129, 130, 124 | 308, 309, 321 |
| Four sites, 20 ms per sync | 300 | 213, 206, 214 | 722, 727, 742 |
| Four sites, 150 ms round trip | 800 | 572, 569, 586 | 1,526, 2,176, 2,160 |

On one machine the [bound](../docs/design.md#the-longest-wait) is half of the measured wait. The rest is execution and stalls of the shared processors and
disk, which were not measured apart. These runs last seconds: [below](#long-runs) are the long ones, with their misses.

```sh
cargo build --release
scripts/benchmark.py {direct,four_sites,slow_disks,distant}:pause+late_proposal+adaptive+flood direct
scripts/benchmark.py --duration-s 10 four_sites
scripts/benchmark.py --duration-s 9 {direct,10x}:catch_up
```

| Figure at 1x direct | Target | Measured | 0.1.0 |
|---|---|---|---|
| p50 without faults, one machine, ms | 4 | 3.6, 3.6, 3.9 | 5.8, 5.3, 5.0 |
| The same on four sites, ms | 55 | 45.3, 45.3, 45.3 | 74 |
| Cores per replica | 1 | **Missed:** 1.25, 1.33, 1.37 | 1.06 to 1.09 |
| Memory per replica, MiB | 256 | 120 to 124; up to **264** under attack | |
| Catch-up from an empty disk with 2 liars, ms | 1,000 | **Missed,** cause unknown: 624, 499, 1,539 | 211, 292, 165 |
| The same at 10x, ms | 5,000 | 1,574, 1,460, 1,374 | |

The device thread takes 0.55 cores, since most inputs are a packet each. Ordering takes about 0.5, since all 7 replicas sign a set, an echo and a vote
in every tick. On one site a replica writes 320 GB a day at 1x, and 230 GB when idle; the disk counts 530 and 430 GB.

## Load

| National network | Longest request, ms | Longest report, ms |
|---|---|---|
| 20x, a site pauses and returns (target: 1,000) | 340, 351, 333 | 453, 565, 558 |
| The same at 25x | 315, 485, 394 | 719, 609, 570 |
| The same at 30x (1 run) | 626 | **1,127** |
| 10x, 2 adaptive liars (1 run) | 362 | 763 |
| 10x, 2 replicas on one core each (1 run) | 265 | 547 |
| 25x, then 50x for 30 s | 643, 616, 947 | 4,134, 4,045, 6,929; under 1,000 from 2 s afterwards |

0.1.0 held under 5x there. Higher loads than 20x shorten the devices' periods. The links limit load to about 33x: at 60x to 70x, requests waited up to **1.44 s**.

**On one machine, 64x while 2 replicas fail is missed, and so is 0.1.0's 50x.** `scripts/benchmark.py 32x:pause` waited 251, 283 and 212 ms.
40x fails, probably because the ordering thread saturates.

### Overload

These runs have four sites, one core per replica and 640,000 devices. At twice the highest load that keeps the deadline, for 30 s, requests
must stay under 1 s, and all waits from 3 s afterwards. 20x held in one run, and 22x did not.

| `scripts/benchmark.py` | Longest request, ms | Longest wait afterwards, ms |
|---|---|---|
| `overload_18x` | 743, 496, 515 | 302, 647, 618 |
| `overload_20x` | 618, 821, 645 | **Missed:** 3,623, 2,798, 650 |

At 20x, measured before three later fixes, two runs recovered and then became overloaded again, for an unknown reason.

![Certified throughput and wait against offered load](wait-against-load.png)

Three runs of 8 s per load alternated with 0.1.0 (`one_core_{10,20,30,40,60}x`, drawn by `scripts/plot_waits.py`). Superseded reports do not count.
**Throughput falls above the capacity, and at 60x is below 0.1.0's:** shed reports are still authenticated, and requests, which
are never shed, cost 5 reports each. The journal lists [every run](figures-parallel-sets.md).

## Device links

| Figure | Target | Measured | Command |
|---|---|---|---|
| Bytes per input at 10x through gateways, one machine | 16 each way | 6.4 from devices, 15.2 to them (3 runs, with start-up) | `scripts/benchmark.py --duration-s 10 10x` |
| Last answer after a 40 s outage, with round trips of 350 to 450 ms, 0.5% loss and 2 replicas down | 3 s | 2.7 s for the 4,000 trains of the load generator, 2.0 s for 200 Rust clients, 2.4 s for 50 Python clients (1 run, separate machines) | `scripts/radio_recovery.py` beside `vumara-harness load` |

## Peer links

One-way delay at the worst machine of the national network, over 3 runs of
`cargo run --release -p vumara-transport --example benchmark -- --index N --addresses ... --set-bytes BYTES`.

| Set every 8 ms | Votes, p99.9 | Sets, p99.9 | Cores |
|---|---|---|---|
| 1,200 bytes | 32 to 33 ms | 33 to 34 ms | 0.25 to 0.28 |
| 25,000 bytes, with `--bulk-bytes 1000000` | 35 to 38 ms | 37 to 40 ms | 0.45 to 0.47 |

## Reconfiguration

One run each, on one machine that other work shared.

| Run | Result |
|---|---|
| `scenarios/change_layout.toml`: 1x, 2 liars | Longest wait 384 ms |
| `scenarios/replace_all_keys.toml`: 1x | 7 s per key; longest wait 304 ms |
| The execution thread's processor time for replacing one block, without load | 23 to 38 ms at 1x; 123 to 414 ms at 10x |

The comparison with BFT-SMaRt, and the times of other commands (`scripts/time_commands.py`), were measured only
[for 0.1.0](figures-0.1.0.md).

## Long runs

No answer was wrong and nothing halted. Each run had a
[newly drawn schedule](../docs/testing.md#separate-machines), in which most faults follow the previous one within 1 s, unless the fault limit forbids it. The national
network is that of the table above, on virtual machines. At 1x each train had its own connections, and dispatchers sent passages and removals.
Runs marked * preceded three last fixes to overload and tick timing.

| | 1x, national network | 10x, national network | 0.25x, one machine |
|---|---|---|---|
| Duration | 600 s; 1,200 s* | 60 s; 3 times 60 s* | 260 s; 260 s* |
| Inputs checked | 21,464,642; 43,329,816 | 33,730,984; 109,012,221 | 2.3 million each |
| Second checker | Both, in 6 regions | One run*, in 6 regions | |
| Safety violations | **0** | **0** | **0** |
| Longest wait with 5 correct replicas connected | 869 ms; **1.1 s** | **1.4 s**; **2.8 s** | 360 ms; 872 ms |
| The same on limited disks | **4.4 s**; **4.7 s** | | |
| Episodes over 1 s | 1, and 10 on limited disks | 3; 5 | 0 |
| Byzantine faults, mostly on 2 replicas | 12 to 14 of each of the 10 kinds | Every kind but `adaptive` | Every kind, and `faulty_devices` |
| Other faults | 159 crashes, 27 pauses, 69 clock steps, 25 wiped disks; 13 or 14 each of old, corrupt, full and slow disks, slow execution and emulated power loss | Most kinds | Every kind, with `change_layout` and `replace_replica_key` |
| Faults of the machines | 5 power losses of all 7 with wrong clocks (recovery in 1.3 s, or 4 s on limited disks), 5 partitions, 670 s of 1% loss, 440 s of disks limited to 50 operations a second (290 s with loss) | | |

The waits over 1 s have these causes:

- **On limited disks** a process can take 8 s to open its directory, for an unknown reason. All 10 episodes followed a start within about 3 s.
  Devices that reach only 3 replicas waited up to 4.3 s there, and 725 ms on fast disks.
- **At 10x** a replica that was down for 3 to 5 s needs 2 to 4 s to catch up and vote. Two others failed meanwhile in 4 episodes, and requests waited up to 2.6 s.
- **At 10x with 2 liars** some reports waited 1 to 1.4 s in 4 episodes, although ticks were being decided. That was not traced.
- **At 1x** 3 reports waited up to 1.1 s while ticks were regular. That was not traced either.
