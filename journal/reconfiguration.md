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

## The chain

A link is an ordinary certified answer, so it needs no new signature domain, and the output voter that already exists makes it. The console
publishes that certificate by a second command, because replicas hold different signatures and the replicated state must be equal.

Three keys of an old configuration can forge a chain for a device that still has only that configuration. Key-evolving signatures would
prevent that for keys that are stolen later, but need a scheme that device libraries lack. The manual states the assumption instead.

## Device keys

Issuing the next generation and revoking the current one were two steps, with no valid key in between. Now the first successful open with
the next generation is the revocation. No command is needed, so a fleet rotates at its own pace.
