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

## Checking passages without executing the rules

The history checkers know only answers. A passage ends by six different events, of which any may be unanswered.

| Option | Result |
|---|---|
| Allow any grant after a `PermitPassage` that names the block | Rejected: it misses a passage that is used twice or after a withdrawal, which is the point of "once". The Rust checker uses this bound only to list what an unanswered request may have taken, because holdings are not known yet at that stage. |
| Follow passages with each train's candidate paths | Rejected: it multiplies the candidates, and other trains' answers depend on reservations. |
| After the holdings, derive for each passage the last positions at which it certainly and possibly exists | Chosen in both checkers. While a handover passage exists, the holder is its giver or its receiver, so reservations need no state of their own. |

On 4,000 random histories each from genesis, from existing state and with unrecorded devices, the Rust checker reported no false violation. It
found all of 40,000 altered replies to trains without lost answers, and 99.8% with a tenth lost.

The Python checker had only been run on scripted and harness histories. On 150 of those random histories it reported one false violation of
exclusion, in code older than passages: an unanswered removal ended a holding before an earlier unanswered request was considered, and so
ended it too late. With that fixed, all 150 pass.

## Differential run

The four implementations and the model agreed on seeds 10,000 to 13,999: 18.5 million reports, 6.5 million requests and opens, and 2.5 million
commands. The rarest new case, a reservation by a removal, occurred 955 times. As before, agreement says little about independence.

## Simulated rescues

A collision used to mean two trains in one block, which a rescue is by definition. For the rescuer and the failed train it now means that the
rescuer's head has passed the other's rear. A test shows that a rescuer that does not run on sight does collide. Trains fail only while they stand in
a berth without a reversal, because elsewhere the next train on the route may come from the wrong side or need track that others hold.
