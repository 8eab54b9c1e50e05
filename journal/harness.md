# The harness

The problem: inject faults into real processes so that a passing run means something, without the harness becoming the bottleneck.

## Power loss

SIGKILL leaves unsynced writes in the page cache, so it cannot test a sync.

| Option | Verdict |
|---|---|
| A block device that drops writes (`dm-log-writes`, FUSE) | Needs root or a mount, so `cargo test` could not run it. Not built. |
| Hold writes in memory until the sync | The log syncs right after writing, so nearly every kill would land inside the sync, when the bytes are already in the page cache. Not built. |
| Write through, keep an undo record until the sync has **returned**, and undo on command | Chosen. The sync itself is the window in which power fails, and recycled log segments get their old bytes back. |

Wrong guess: that removing the syncs would make the checker report lost grants. The first such run **passed**. All 7 replicas came back at
genesis, ignored the inputs of sessions that they did not know, and so never contradicted anything; the endless recovery excluded every
wait. Now inputs that stay unanswered after a heal are a violation, and the harness restarts the devices, whose session opens make the
cluster state what it remembers: 3,425 violations on the same 20-train scenario.

That rule in turn would have called the specified halt after three lost disks a violation. So a replica whose history a scheduled fault
destroyed does not count towards a heal. One that loses its history without such a fault still does, or a recovery bug would excuse itself.

## Partitions

A proxy that merely stops reading delivers everything at the instant of the heal, which real TCP never does. One that closes connections
tells the replicas about the partition. So the proxy retransmits with TCP's backoff, and dials the far side only when bytes get through,
which hides refusals too. Recovery therefore depends on the replicas' own heartbeats and redialling.

Device traffic is not proxied: 32,200 connections at 1x would need 64,400 more descriptors and double the packet cost. The load generator
delays and drops it.

## Which waits are excluded

Only the schedule can open an outage, because otherwise the worst failures would remove their own waits from the report.

| Rule | Result |
|---|---|
| Exclude until 5 replicas have caught up and waits are under 1 s again (first release) | The product set the length of its own exclusion. A 10 ms pause of 3 replicas turned a 7.5 s stall into a pass, rolling restarts were mostly excluded, and a total stall without an outage exited 0. |
| A pure function of the schedule, plus fixed allowances | Chosen. It reads no status, so separate machines compute the same intervals without talking to each other. |

Outages are computed on the scheduled times, not the observed ones: a restart and another replica's crash at the same scheduled instant
would otherwise overlap by a millisecond, and earn 2 s of allowance. Exclusion works on 50 ms slots, since a record per wait would be 48
million records in 30 s at 50x. A slot that straddles the end of an allowance counts.

## Separate machines

`machine` needs no coordinator: each machine applies its own faults from a common Unix time. It starts replicas and the load generator as
child programs, so another release can be measured under the same schedule and the same counting. A share's trains use only its own blocks,
so each load machine checks its own history. Only agreement between shares needs the files in one place.

## Ports

Binding port 0 and closing it races with other runs, and while a replica is down, one of the outgoing connections could take its port.
Ports come from below the ephemeral range, and the UDP port of the same number is held as a lock that the kernel releases on any exit.

## First runs of `machine`

Nine 8-core virtual machines, a 1,500-byte MTU, round trips of 10 to 50 ms between four sites, up to 0.2% loss, 64 connection sets, leader-based
ordering. Single runs of 15 s. The waits are the longest of requests, then of reports.

| Load | `send_interval_us` | Faults | Build | Waits, ms |
|---|---|---|---|---|
| 1x | default (0) | 1 liar, 1 crash, 1 wrong clock | development | 9,702 / 15,913 |
| 1x | default (0) | 1 liar, 1 crash | first release | 7,521 / 15,579 |
| 1x | 20,000 | a site paused for 5 s | development | 334 / 412 |
| 1x | 20,000 | the same, one load machine | first release | 342 / 518 |
| 5x | 20,000 | the same | development | 1,624 / 2,479 |

The first two rows measured the test network. Below 1,000 inputs a second per connection set the generator sends each input in its own
packet, and a load machine sent about 50,000 packets a second through its tunnel: device links that were idle at 11 ms showed 100 ms and
retransmitted a third of their bytes. The send interval is part of every wait.
