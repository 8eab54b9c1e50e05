# Reconfiguration

## Problem

The layout, the roster, the parameters and the replicas' keys were fixed at `init`. One new siding or one stolen key needed a new cluster,
and lost every grant. Only the chosen options were built; the others were rejected by argument.

## Applying a change

| Option | Verdict |
|---|---|
| A new epoch per change, as in disaster recovery | It stops all trains, and every device needs a file. |
| A rule in each of the four implementations | Four more chances to diverge, for an operation that is rare. |
| **Export the canonical snapshot, convert it once, and restore** | Chosen. The conversion is shared code, so voting does not mask its defects; the history checker repeats it. It takes linear time, inside one batch. |

Identifiers are never reused. A retired block stays in the layout without links to the rest, so a delayed request or an old layout can
only be refused, never misread. That is why sessions stay open. Fencing them would have made every train reopen at once.

Added devices interleave by class after the initial ones. Ranges per change would have made an identifier depend on the order of changes.

## Replacing a key

Ordering runs ahead of execution, and its statements are shown to third parties, so all replicas must know a tick's keys before they sign
it. A key therefore counts from 2,048 ticks after its batch, and no replica signs further than that beyond a command that may be a change
and that it has not executed. A fixed delay needs no second agreement. Its price is that a stolen key counts for those ticks.

Three checks keep old keys from adding up to a quorum:

- A replica accepts no statement or certificate about a tick of which 2 keys are known to be replaced. A returning replica skips such ticks
  by a checkpoint, whose votes come only from their authenticated signers.
- An observer requires ascending ticks, so old keys cannot extend its log.
- A device counts only its newest keys.

### When a replica knows a tick's keys

One of 1,536 simulator seeds with changes made peers blame a correct replica, whose key was being replaced. The first guess was that nothing
stopped it at the activation tick. Its horizon did, but a restart raised it: a snapshot counted as a possible change *at its own tick*, although it
can hold a change that is 2,047 ticks older and not yet published. Until execution had restored the snapshot, that link was unknown.

Earlier, the simulator's `false_detection` check had been made to excuse a process that lacked a key. That was not justified: such a replica
ignored correct peers just while it needed them to catch up. The check is whole again. Reading the code for the same kind found 3 more cases,
and each has a test that failed before.

| Case | Fix |
|---|---|
| A restart before the activation | The chain is read from the start of the snapshot, before ordering starts. Waiting for the restore would delay every restart. |
| A snapshot transfer across the activation | The skipped batches count as a possible change from the first of them. Ticks, periods and the snapshot itself are signed only once the keys are known. |
| A replica that missed a change gets the new key's signatures | Above the ticks whose keys it knows, it drops relayed statements, equivocation proofs and invalid certificates without blame. A direct statement comes on a link whose key it knows. |
| The new key's process votes on an old tick that it missed | It only observes ticks before its key's first. |

Not verifying anything above the known ticks would be simpler. But every replica that was down for 2,048 ticks could then follow no tick during
its transfer, with or without a change. That was not built.

### Fetching missed keys

A replica that was cut off during a key change has no link to that peer afterwards. It asked for links every 500 ms while it was not ready, one
replica after the other, and used the result only after the last. So each machine that was down added a 500 ms timeout, which the simulator did
not model. No seed showed this: it needs exactly 5 replicas, with both ends of the missing link among them.

Now each peer is asked on its own thread, and also as soon as its heartbeat shows a tick whose keys may be unknown. The simulator charges 3 round
trips for a fetch. In the named schedule on four sites, the link came 481 ms after the partition ended; the test now requires under 250 ms.

## The chain

A link is an ordinary certified answer, so it needs no new signature domain, and the output voter that already exists makes it. The console
publishes that certificate by a second command, because replicas hold different signatures and the replicated state must be equal.

Three keys of an old configuration can forge a chain for a device that still has only that configuration. Key-evolving signatures would
prevent that for keys that are stolen later, but need a scheme that device libraries lack. The manual states the assumption instead.

## Device keys

Issuing the next generation and revoking the current one were two steps, with no valid key in between. Now the first successful open with
the next generation is the revocation. No command is needed, so a fleet rotates at its own pace.
