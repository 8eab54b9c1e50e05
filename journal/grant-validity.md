# When a grant is valid

*Batch time no longer dates reports or counts removal waits: see [real time](real-time.md).*

## Problem

"No two trains hold valid grants for one block" means nothing until "valid" has a start and an end.
The service sees only ordered inputs and a batch time that faulty replicas can influence. A train sees
only certificates and its own monotonic clock. Replies can be delayed without bound.

The options below were rejected by counterexample, not by measurement. Each counterexample is a
conformance vector, named in the last column.

## What ends a grant

| Option | Counterexample | Vector |
|---|---|---|
| A lease: the block is freed when the grant expires | A train that loses its radio brakes, but its braking distance may end in any block that it holds. Exclusion would depend on clocks and brakes. | `silent_train_keeps_its_blocks` |
| The sensor frees the block behind the train | A track circuit reports clear under a stopped train. | `wmata_false_clear_under_a_train_frees_nothing` |
| The train's release frees it | The rear wagons are still in it. | `sellheim_release_of_an_occupied_block_frees_nothing` |
| The release and any clear report | The report was made before the train entered, and delayed. | `released_block_needs_a_later_clear` |
| **Chosen:** the release, then a clear report dated after it | Costs up to one report interval (2 s) before the block can be granted again. | |

Holding and permission to move are separate. Holding is replicated state and has no timeout, so exclusion
needs no clock. Permission lapses after 20 s on the train's own clock, which bounds how long a train can
miss a stop order.

## Removing a failed train

| Option | Counterexample | Vector |
|---|---|---|
| One command frees the blocks | The train still gets answers, so its permission has not lapsed. | `train_under_removal_gets_no_renewal` |
| Any certified reply renews permission | The train restarts, and its session opening renews it. | `session_opening_does_not_renew_a_removed_train` |
| The blocks are freed 120 s after the first command | One fast clock and two faulty replicas control the median. Counting at most 1 s per batch stops a jump, but 120 batches still take under a second. | `fast_batch_time_does_not_complete_a_removal` |
| A removed train may register again by itself | It stands on occupied blocks without a holder, so a faulty train undoes its removal with its next request. | `removal_takes_two_steps` |
| **Chosen:** refuse from the first command, free on a second confirmed one, and refuse until `ReinstateTrain` | The wait guards against haste only. Safety rests on the dispatchers' confirmation that the train has stopped. | |

## Smaller decisions

- **Registration on a closed block is refused.** Allowing it would let a closure that was reported in force
  stop being in force while staff are on the track. The cost: a train that deregistered inside a closure
  cannot register until it is lifted.
- **A permit is good for one passage, and names only unknown blocks.** A standing permit would outlive the
  inspection that justified it.
- **Quotas are per dispatcher.** With one shared limit, a faulty console could fill the table and block
  everyone's emergency stop.
- **Lifting deletes the proposals to lift.** Otherwise an old proposal, plus one dispatcher, lifts a new
  restriction that reuses the identifier.
- **A dispatcher's timestamp can only shorten the 60 s window.** Ignoring it would let a
  command delayed for an hour count as fresh.

## Size of the snapshot

A state, a date and a release time per block take 17 bytes, or 51 MB at 3,000,000
blocks. But a date matters only for a clear report at most 6 s old, and a release matters only for 6 s,
since any fresh report is dated after an older one. The snapshot therefore has a 16-bit age for fresh
clear reports (3 bytes, 9 MB in all) and a sparse list of recent releases. Omitting expired data also makes
the bytes independent of when an implementation discards it.
