# Disaster recovery

*The views and branches in this entry belong to the leader-based ordering protocol of 0.1.0, which [parallel sets](../docs/design.md#agreement) replaced.*

## Problem

Three lost logs halt the cluster. What remains may be one directory, which may be old, damaged or forged, and the operator cannot tell
which. The state must be rebuilt without losing a grant that a train has acted on.

## Which snapshot to trust

The log is pruned at each stable checkpoint, so recovery needs a snapshot, and a snapshot file has only a checksum. The 5 signatures
that made it stable existed only in memory.

| Option | Verdict |
|---|---|
| The newest snapshot on any survivor | One liar chooses the whole state. |
| Equal bytes on 3 survivors | Sound, but impossible with 1 or 2 survivors, and replicas delete snapshots at different moments. |
| Replay one survivor's older snapshot up to another's newer one | The same limit, with more code. |
| Write the votes to the log before pruning | Chosen. 5 to 7 votes of 161 bytes every 8 s, in a sync that happens anyway. One survivor suffices. |

## Reading a survivor

The first plan was to open the directory as a replica does. That writes to it (it erases a torn write and prepares segments), and one bad
sector discards the whole log, although "3 lost disks" may well be 3 logs with one bad sector each. Since every record is verified by
signatures anyway, the reader ignores the metadata, the manifest and all checksums, and joins writes across segments by their sector
counts. Recycled and set-aside segments are then evidence too.

## Where to restart

- **The highest finalization** would lose answers: a survivor syncs the notarization before its finalize vote, but may never receive the
  finalization that others answered from. The highest notarization covers that case, at the price of executing a batch that may never
  have been final. That is a result that the old cluster could also have reached.
- **The highest height** is wrong: an abandoned branch can be longer than the final one. Views decide.
- **A body with only the survivor's own vote** is not executed. A liar could invent one.

## The stop order

An owner lifts its restriction alone, so one `StopAll` would let one dispatcher restart the railway. A restriction without an owner would
change the rules and four implementations. Two `StopAll` restrictions with different owners need 2 dispatchers under the existing rules.

The stored last answers are not rewritten to show the stop order, because one input would then have two certified answers. A resent
request can therefore get its old answer, whose permission lapses 20 s after its first transmission. The procedure waits for that.

## Lost sessions

Replicas ignore the inputs of a session that they do not have, so a running device could wait for ever. Reopening after a timeout was
rejected: it abandons the outstanding input in every outage, and two processes of one device would take the session from each other. The
client sends an open that cannot succeed instead, and reopens only if the certified answer shows a lower session or revoked keys.

The first version assumed that the next resend would take the connection's route back from that probe. It did not, because the probe has
the highest session number, and the simulator found the missed deadline. Opens now have a route of their own.

At first the reopened session counted its sequence from 1, and the test of this timed out in 10 of 31 runs on 2 overloaded cores. The
cluster hands out the lost session number again, so a delayed copy of the old request can execute in it. The repeated request then has no
higher sequence, and is never answered. Both clients now continue the sequence.

## An audit log that hid the last answers

A record of real clients showed a lifted stop back in force after a recovery from 4 correct disks and an audit log. The log ended at an interim certificate, within a period, and became the base.
Ticks replay only from the end of a period, so the 6 batches after it were dropped without a warning, as they would have been with 7 disks. The tests had idle clusters, which form no interim certificate.

An interim certificate in one survivor's log had the same effect. A replica logs one that it gets from a peer, and a liar can add one.

The replay now starts at the last period's end before the certified batch, and counts if it derives that batch. Ignoring the audit log whenever 3 logs are intact was rejected: it may hold the only usable snapshot.

## A log of another release

The manual said to recover with the newer program. After an upgrade and back, that one skipped the records of the other log format, lost the last 6 batches, and still called the logs intact.
It was refused only because the gap was over 32 ticks. A log with a record that the program cannot decode is now `partial`.
