# The order of waiting trains

## Problem

A released block went to whichever request came next. A later train that asked every 200 ms won 82 races of 90, and a train that needed two busy crossings
was overtaken 23 times in 240 s.

## Options

| A waiting train claims its free blocks | Result |
|---|---|
| At once | Strictly fair. But a train that waits for an occupied platform or a closure blocks the junction before it for everyone. |
| Only when all are free | It picks an order that a race could also give, so it adds no deadlock. It never helps the train that needs two crossings. |
| After a maximum wait | Behind a failed train it claims for good, or in bursts that each delay every other train. The wait would be a parameter, and the parameters' encoding is part of the links that released devices verify. |
| **When only trains that asked later are in its way** | Chosen. Others use the track while it could not run anyway, and it is then overtaken no more. |

Only the last was built. It needs one recorded fact per awaited block: whether its last taker had asked later.

Claims are evaluated when a request would be granted, not when a block becomes free. So a report or release triggers no search, and a renewal none either.

## Deadlock

A claim does not apply to a train that the claimant waits for. Following only holders misses a cycle of two claimants, each waiting for a holder that
yields to the other, so older due tickets count as well. Above 64 dependencies the claim does not apply, which bounds the search.

A cycle through a parked train shows in no ticket. So a claim expires 60 s after it first delays a train, and the trains in its way then count as earlier ones.
The duration doubles, up to 16 minutes, because a fixed one would starve a train whose overtakers each take longer.

A second reader found four holes in the first specification, which are closed:

| Hole | Rule now |
|---|---|
| A train took a stopped block and the junction beyond it, where it could not go. | No extension enters a stopped block. |
| Two opposite yield orders kept both trains out for good. | The later one replaces the first. |
| A cycle through the leader of a yield order lasted until the claim expired. | A train waits for that leader. |
| Behind a stopped or removed overtaker, each waiting train claimed free track for 60 s in turn. | Such an overtaker does not count, and claims on one block expire together. |

A delayed `Yield` or `WithdrawYield` still replaces a later order. That can only change which train goes first, so orders have no serial.

## Measurement

`crates/conformance/tests/queue.rs`: 8 trains on rings over 4 shared crossings, polling every 200, 1,000 or 2,000 ms, for 900 s of virtual time, with seeds 1,000 to 1,199.

| | Without the queue | With it |
|---|---|---|
| Longest wait of a run, median | 53 s | 16 s |
| Longest wait of all runs | 898 s: never served | 49 s |
| Longest time without any extension | 4 s | 4 s |
| Extensions | 475,759 | 468,253 |

The queue costs 1.6% of the extensions. A claimed block now waits for its train's next poll, which notifications would remove.

A train that stops asking delays others for 8 s, and one that asks less often than that loses its position.
