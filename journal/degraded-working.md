# Degraded working and handover

A sensor stuck on `Occupied` closed its line for good, because no rule could grant such a block. For the same reason nothing could
reach a failed train, couple, split, register on a failed sensor or enter a closure. The options below were compared by reasoning
about failures. None was built twice or timed.

## One passage record for every case

| Option | Result |
|---|---|
| One command per case | Rejected. Real cases combine: a rescue enters a closed block that reports `Occupied`, and new track is closed and `Unknown`. |
| Add a ceiling and a closure to the on-sight permit | The first design. One dispatcher can empty that permit, which would remove the ceiling from a train inside the occupied block. |
| A record per train and block, which lasts until that train releases the block | Chosen. The ceiling joins `speed_limit_kmh` and the record sets `is_on_sight`, so the train's reply has no new field and existing clients obey it. |

A passage names its closure, and `Lift` erases that name from passages and proposals. Otherwise it would open a later closure that
reuses the identifier. The ceiling is at most 40 km/h, because the driver's sight replaces detection.

## Handover by reservation

| Option | Result |
|---|---|
| The dispatchers' command moves the blocks | Rejected. The giver's certificate stays valid for up to 20 s, so two trains would hold valid grants. |
| The giver's release appends the blocks to the receiver's path | Rejected. A `Move` that the receiver has already sent omits them and so releases them, and the joined path may be disconnected. |
| The giver offers the blocks with a new request | Rejected. Every train client would change, and periodic requests race with the offer. |
| The giver's release reserves the blocks, and the receiver's ordinary request takes them | Chosen. The holder changes within one input, and no train gains or loses a block of its path without asking. `CompleteRemoval` is a release too, which gives rescue without another rule. |

The cost is that a block can have a holder without being in a path.

## Snapshot version

Replicas sign the digest of the snapshot's bytes, and `vumara audit verify` compares a replay with those digests. Writing version 2
always would make every earlier checkpoint differ, or need a second encoder and a record of the height at which each cluster changed.
The encoder therefore writes version 1 while there is no passage, name or reason. Each state still has one encoding.
