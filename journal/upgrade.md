# Upgrading a running cluster

Both earlier upgrades stopped all 7 replicas, because the peer protocol changed, and neither could be undone. The target is a longest wait of 1 s at 1x direct on
four sites with one liar, through an upgrade that changes the peer protocol and the stored format. [Upgrades](../docs/upgrades.md) describes the result.

## Options

| Option | Verdict |
|---|---|
| Mixed versions, as in etcd: a release also speaks its predecessor's peer protocol | Not built. Every release would carry two protocols, and a liar chooses which to speak to whom. The restarts also use up the fault margin, one replica at a time. |
| The version switch of sets and batches | Not built. Any one included set triggers it, so one liar could. |
| End one release at a checkpoint, as in TigerBeetle | Chosen. The tick mechanism of a key replacement already guarantees that no replica signs 2,048 ticks past a command that it has not executed. |

## The first design, and its counterexamples

The first design exchanged the statements on the device ports, kept a record of the current program outside the data directory, converted that directory in place, and let a
replaced binary win over the record. A review before any code found these problems.

| Counterexample | Change |
|---|---|
| All 7 restart at once, so all are in the start-up rule. With one silent liar each waits 500 ms for its answer, which is half of the deadline. | A process that was admitted tells its direct successor so, in its environment and never on disk. It was admitted before the last tick was decided, or by its log, so no earlier process ran the next release. |
| Going back, the old program cannot read the new log, and so cannot convert it. | No log is converted. One frozen file carries the certificate, the state, whether the vote history is lost, and the batches that the archive lacks. The incoming program deletes the rest. |
| A record outside the data directory disagrees with an emptied or restored directory, and two files give two commit points. | That file is the record, in the data directory. An empty directory is then the same case as a replica that was down. |
| "A replaced binary wins" needs the digest of the binary that was installed at the upgrade. Installing N+1 without a restart, and then upgrading to N+2, makes N+1 look like a replacement. | The record always wins, and says so. `vumara upgrade pin` states a replacement. It is also the way out if a program fails after its trial. |
| After going there and back, a replica that missed both has the cluster's peer protocol, and could load a later state while it believes in the first release's last tick. | The upgrade's number is part of the links' protocol name. |
| Ordering may dispatch the last batch before execution has told it of the upgrade: 2,048 idle ticks are 32 batches, and 64 may be outstanding. No checkpoint would follow. | Execution forces that checkpoint itself. |
| Two liars show 4 old votes for the last checkpoint in the old format, which a replica without state would take as certified. | Such proofs count only above the previous release's last tick. |
| Liars of different times could collect 5 signatures on a distant tick, and push it to healthy replicas. | A peer's message only completes an upgrade that the own state has scheduled. Other certificates count only if a stalled replica has asked, and only beyond the ticks that it knows. |
| A replica without the program exits, although its vote or state may be one of the 5 or 3 that are needed. | It keeps running in the ended release. |
| The last batches have no finality certificate yet, so the archive lacks them, and the audit log would get a gap. | They go into the new log. |
| On a slow disk, syncs of snapshots are paced, by 1.4 s or more. | Pacing ends 128 ticks before the last one. |
| Statements on the device port need polling, and the simulator would not see them. | Votes and the certificate are peer messages in `Node`. The device port is the fallback. |

## What failed while building it

- Marking the record complete by one rename. The model disk, which may keep any subset of unsynced name changes, lost both names at operation 43, and the replica
  then ran as if it had never upgraded. Now the complete record is synced before the pending one goes.
- Discarding the log also discards the votes that certify the snapshot. Until the next release had logged its own, a disaster recovery found 4 intact logs and no
  certified state. It now reads the upgrade record, whose certificate proves the exported state.
- "The audit log just continues" held only for equal state formats. With two real builds, `audit verify` compared its own encoding with the other release's checkpoints, and after
  going back the dashboard was stale for a whole segment. Verification now converts its state, and a segment with a later snapshot ends at the next checkpoint.
- Passing the device listener as standard input, which needs no `unsafe`, collides with the control channel of the harness's faulty replicas. Those bind again.
- Believing one peer's certificate for an upgrade that the own state has not scheduled. A liar with 5 replaced keys could sign one for a tick of theirs, and a wiped or
  long-absent replica then deleted its files and entered a release that no peer ran. The true certificate can have replaced signers too, so 3 peers must serve it.
- `exec` must run on the main thread. The parent-death signal belongs to the thread, so a successor of another thread would outlive its supervisor.

- Counting a train's new connection as that replica's notification, so that 3 reconnections repeat its request and renew its watch. Two liars and one reconnection
  then cause a repetition, and the simulator's check that only a correct replica's notification causes one failed in 4 schedules. It was dropped unmeasured.
- A first run of notifying every train after the last batch, at a load average of 267, seemed to cost the deadline (1.6 s). It was the machine: on a quiet one, in 3 alternating runs, the
  longest stop fell from 1,395, 1,077 and 1,391 ms to 638, 695 and 567 ms, and the longest handover from about 2.0 s to 774, 917 and 807 ms. The longest wait went from 690, 714 and 656 ms to 685, 795 and 697 ms. It is applied.

## Measurements

One 32-core machine, 1x direct, four sites, history checked. The second release was the same build with one more byte.

| Case | Longest wait of a request, 3 runs | Of a stop | Of a handover |
|---|---|---|---|
| No fault | 754, 653, 573 ms | 1.2 to 1.3 s | 1.9 to 2.0 s |
| One replica down and excused | 602, 542, 603 ms | 1.0 to 1.5 s | 1.9 to 2.0 s |

From the certificate, the record, `exec` and the conversion took 134 to 177 ms, opening the directory 10 to 18 ms, and the links and the first heartbeats 52 to 95 ms.

With two builds that differ in the peer protocol, the log and the state, also at 1x direct on four sites:

| Case | Longest wait of any input |
|---|---|
| `scenarios/upgrade.toml`: there and back beside an adaptive liar, 3 runs | 810, 795, 759 ms |
| Up only, 2 adaptive liars that withhold their votes | 616 ms |
| Up only, one liar, and another replica loses power every second | 620 ms |
| Up only, every sync takes 10 ms | 935 ms |

Going back took 230 to 270 ms from the certificate to the converted directory, against 150 to 180 ms for going up. Disks that are slower still would miss the deadline, since about 20 syncs are in series.
Stops and handovers wait for a 2 s period because watches are not replicated state, as after any restart of all replicas.
