# Figures before notifications and paced ticks

1x is 4,000 trains and 60,000 sensors: 32,000 inputs a second. A **wait** runs from an input's scheduled send time until its device has
verified 3 matching answers. The longest wait is over requests and reports, and includes the moment at which faults begin. Runs have syncs on,
all four implementations and one key per device. Every history was checked, without a safety violation. Each figure has 3 runs, of commit `883d7e0`.

| Setting | Meaning |
|---|---|
| One machine | 7 replicas and the load generator share a 32-core AMD EPYC virtual machine and its disk |
| Direct | One connection set per train and per 100 sensors. Loads above 1x use gateways: about 64 connection sets. |
| Four sites | One machine, with round trips of 20 ms between sites of 2+2+2+1 replicas, and 10 ms to devices |

## The longest wait

At 1x direct, 2 replicas pause, withhold their sets, attack adaptively and flood, one after another within 30 s. The runs of the previous
release alternated with these.

| Network | Target, ms | Longest wait, ms | Commit `8392d80`, ms |
|---|---|---|---|
| One machine | 50 | **Missed:** 53, 62, 77 | 66, 57, 58 |
| Four sites | 150 | 119, 140, 126 | 118, 120, 116 |
| Four sites, 20 ms per sync | 300 | 216, 217, 215 | |
| Four sites, 150 ms round trip | 800 | 569, 573, 575 | |

On one machine the [bound](../docs/design.md#the-longest-wait) is under half of the measured wait. The rest is execution and stalls of the shared processors and
disk, which were not measured apart. These runs last seconds: [guarantees](../docs/guarantees.md#results) has the long ones.

```sh
cargo build --release
scripts/benchmark.py {direct,four_sites,slow_disks,distant}:pause+late_proposal+adaptive+flood
scripts/benchmark.py --duration-s 10 direct four_sites 10x
scripts/benchmark.py --duration-s 9 {direct,10x}:catch_up
scripts/benchmark.py 32x:pause overload_18x
```

| Figure at 1x direct | Target | Measured | Commit `8392d80` |
|---|---|---|---|
| p50 without faults, one machine, ms | 4 | 3.7, 3.9, 3.8 | 3.9, 3.8, 3.7 |
| The same on four sites, ms | 55 | 45.6, 45.3, 45.6 | 46.6, 45.6, 45.3 |
| Cores per replica | 1 | **Missed:** 1.36, 1.42, 1.39 | 1.42, 1.39, 1.38 |
| Memory per replica, MiB | 256 | 119 to 123; up to **273** under attack | 122 to 140 |
| Catch-up from an empty disk with 2 liars, ms | 1,000 | **Missed:** 700, 596, 1,111 | |

Most inputs are a packet each, and all 7 replicas sign a set, an echo and a vote in every tick. So an idle replica also writes to its disk: an earlier build
wrote 430 GB a day when idle and 530 GB at 1x, on one site.

## Above the required load

| On one machine | Target | Measured |
|---|---|---|
| Longest wait at 10x, ms | 1,000 | 28, 33, 38 |
| Catch-up at 10x from an empty disk with 2 liars, ms | 5,000 | 1,025, 610, 1,976 |
| Bytes per input at 10x, with start-up | 16 each way | 6.5 to 6.6 from devices; **missed:** 20.5 to them |
| Longest wait while 2 replicas pause | 1,000 ms at 64x | 552, 475, 324 ms at **32x**. Higher loads were not run. |

### Overload

`overload_18x` has four sites, one core per replica and 640,000 devices. It offers 18x, which is near that capacity, then 36x for 30 s, then 18x again.

| Longest wait | Target, ms | Measured, ms |
|---|---|---|
| Before the overload | 1,000 | 325, 317, 401 |
| Of a request | 1,000 | **Missed:** 1,347, 882, 1,040 |
| Of a report | None | 10,437, 5,780, 5,222 |
| From 3 s after the overload | 1,000 | **Missed:** 2,284, 898, 1,006 |

**Throughput falls above the capacity,** to 12x to 14x over those runs: shed reports are still authenticated, and requests, which
are never shed, cost 5 reports each. So an overload [can persist](bugs/bug-overload-persists-near-capacity.md) at 18x. If the load returns to 10x instead, waits
are under 770 ms from 3 s afterwards.

## Not measured on this code

The journal has these for [an earlier build](figures-earlier-build.md): separate machines with a lossy network, radio links
(`scripts/radio_recovery.py`), peer links, throughput against load (`scripts/plot_waits.py`), and the pause of a layout change. The comparison with BFT-SMaRt,
and the times of other commands (`scripts/time_commands.py`), were measured only [for 0.1.0](figures-0.1.0.md).
