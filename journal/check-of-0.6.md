# An independent check of 0.6.0 on processes

A model tester that wrote none of the changes since 0053cc90 ran release builds against the [promises](../docs/guarantees.md). It found no halt, fork, loss or wrong grant within the assumptions,
and two faults of the console. The 32-core machine had a load average of 50 to 245, so the waits below are no benchmark. The scripts are not in this repository.

## Recorded runs

A recorder that shares no code with the system drove 24 trains, 168 sensors, switch controllers and dispatchers at about 450 inputs a second. Its own model predicted every reply byte for byte.
It also checked durability, exclusion, order, freshness, the audit replay and the waits. It was written for 0.5.0, and its only new rule is that a passage keeps a closure from being in force.

"Merge" is the bounded ordering before it landed, on 8a6c2fc0 or 3fa7acdf. The longest wait counts only while 5 correct replicas were connected, after the allowance for a restart.

| Commit | Seed | Faults | Inputs | Longest wait | Violations |
|---|---|---|---|---|---|
| 250999d6, old ordering | 1 | Upgrade from 0.5.0 with crashes, liars | 17,219 | 0.23 s | 0 |
| Merge | 2 | Upgrade from 0.5.0 with crashes, liars, a partition | 15,425 | 0.25 s | 0 |
| Merge | 3 | One replica at 150 ms; liars, crashes, a partition | 17,816 | 1.53 s | 2 refused opens |
| Merge | 4 | Crashes, pauses, old disks, loss, partitions, liars | 37,337 | 0.29 s | 0 |
| Merge | 5 | One at 150 ms; liars, one-way partitions, random steps | 20,896 | 1.74 s | 6 refused opens |
| Merge | 7 | Power loss, full and old disks, replaced keys, liars | 36,355 | 0.67 s | 0 |
| c93ce72d | 8 | Round trips of 300 ms with `max_hop_ms = 20`; liars, stale replicas | 7,516 | 1.58 s | 389 of time, beyond the parameter |
| c93ce72d | 9 | 4 upgrades with crashes, a recovery, liars | 28,453 | 0.36 s | 0 |
| c93ce72d | 10 | One at 150 ms; restarts, power loss, slow disks, liars | 33,331 | 2.00 s | 5 refused opens |
| 5277a43f | 11 | 5 upgrades with crashes, 2 recoveries inside an upgrade, corruption | 47,899 | 0.36 s | 0 |
| 5277a43f | 12 | Partitions, replaced keys, restarts | 33,735 | 0.35 s | 0 |

Seed 6 ended before its upgrade, so it tested only 0.5.0. In the 780,545 signed answers of correct replicas, no height of an epoch had two batch times, which a stolen device could present as a fork.

## Scripts

| Check | Commit | Result |
|---|---|---|
| A 0.5.0 cluster upgrades beside 6 moving trains on the unmodified 0.5.0 Python client. One replica misses that and is then needed, all restart, and a recovery follows. | c93ce72d, 5277a43f | Holds |
| The 10 reproductions of the wrong answers that 0.6.0 fixes | c93ce72d | All hold, one of them at a turnout of the new import |
| A stop, a train's stop, a trailed switch and a restart, each under the rear with a lost link, in both clients | Merge | Each train stops within its permission's lifetime, and resumes |
| The written order out of a dead area, also after a restart and with the front in that area | Merge | Works as documented |
| 8 rounds of 2 old or paused replicas, a key replacement and a recovery | c93ce72d | No false stop |
| All data directories restored from copies | c93ce72d | 5 replicas stop within 2 s, and stay so after a restart. The documented recovery from the audit log works. |
| An observer that 3 replicas of 0.5.0 list, through an upgrade, emptied lists, 2 empty disks and a recovery | c93ce72d | Refused throughout. One that 2 list is served. |
| `change prepare` of new imports against those of 0.5.0, for 2 RailJSON files and Cologne | Merge | Prepares as the changelog says. None was confirmed. |
| Earlier bugs of areas and borders | c93ce72d | 29 of 29 hold |
| Earlier bugs of the core | c93ce72d | 7 of 8 hold. The eighth is the documented halt at a third empty disk. |
| Earlier bugs of ordering and replicas, with liars ported to the new echo | 5277a43f | 7 of 7 hold |
| Earlier bugs of upgrades and backups | 5277a43f | 18 of 18 hold |

Not checked: a load near 1x, the control room in a browser, a faulty device on processes, unequal values of `max_hop_ms`, and the earlier bugs of devices.

## Findings

| Finding | Fate |
|---|---|
| A closure with another reason counted as the missing half of an order, so `list` dropped its `INCOMPLETE`. | Fixed in 51c32322, and checked again |
| One dispatcher's `list` made another's `lift` in that directory apply to a restriction that they had never seen. | Fixed in cf31c9d9, and checked again |
| After a restore of all directories, Python trains with a certificate of height 1,644 accepted 12 answers, from height 1,557, before the replicas stopped. The client could refuse those. | Open. It is beyond the assumptions, and the guarantees state the window. |
| Beside a distant replica, 13 opens with revoked keys waited 1.05 to 2.0 s for their refusal. The recorder replays failed opens, and one can take the route of the pending open until the period ends. | Open. With seed 5, 3 opens of 0.5.0 waited 2.3 to 3.3 s. No request or report was late. |
| `vumara status` lists a replica that has stopped for a fork as `unreachable`, and gives the reason only below its table. | Open |
