# Crossing a border

## Problem

With two clusters, a train's authority ended at the border, and a border block in both layouts was granted to opposing trains.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Who joins the areas | One area asks its neighbour, as in ETCS; the train's client | The client. Areas would have to track each other's keys, epochs and releases, and a request between them needs its own vote in both directions, so 2 more rounds. Not prototyped. |
| Several runs in one area | A list of runs per train; one path with gaps at borders | Gaps. Only the connectivity check changes, and retention, release and the queue stay as they are. |
| Both parts or neither | Take each part and give it back on a refusal; tickets that take nothing | Tickets. A part that is given back loses its position in the queue, and two opposing trains that the same release wakes each win one part. |
| A stop after braking across the border, and a restart | A file on the train; keeping one block in the area | The block. The area then has the fact, and the client needs no latch. |
| Unconfirmed blocks after a tunnel | A grace period in the client; a second, shrink-only request; a voted flag | The flag. A grace period would also hide a disturbed sensor. |

## When a part claims

The traffic test has 6 trains on rings over 4 shared blocks, with every block in a random one of 3 areas, for 600 s. In *chains*, trains also stop in shared blocks.
One area has a longest wait of 36 s in 960 such runs.

| Rule | Result with chains |
|---|---|
| Claim in ascending order of area, each once the lower ones are `Ready` | A train starved for 525 s: while one area drained, later trains entered the other. |
| Claim everywhere, except after a part with a passing train, or above a part that is `Queued` | 20 of 240 runs had a wait over 60 s, and two had one of 599 s. Where no stretch returns to an area: 8, and at most 162 s. |
| Also pause a part that ends after such a part begins | 22 of 240, and two of over 590 s: two parts paused each other. |
| The same, unless that part has a passing train itself (chosen) | 15 of 240, and at most 322 s. |

Without chains, which is the case of single track, the second rule had a longest wait of 58 s in 960 runs against 33 s in one area, and 99.5% of the distance.

The remaining waits are cycles through two areas, which last until a claim expires. An exact rule would return the last holder in a part, and exempt it from the claims in the other areas. It needs a field in
`Claim` and in the ticket. The next section has its prototype.

## Claims in the order of the path

The test had been loosened to 4 own blocks per train and 240 s. With 3 blocks, a path names a block that the train has just left, after a gap, and all 240 runs with faults stuck until the client gave that block back.
With that fix, 17 of 600 runs had a wait of over 150 s. The 40 hardest railways then served as a benchmark, with 3 timings each.

| Policy | Runs over 150 s, of 120 | Longest wait |
|---|---|---|
| The one above | 52 | 599 s |
| A ticket names the holders in the other parts, which become its dependencies; needs a new request and state | 3 | 203 s |
| The same, and parts after a passing train are paused | 3 | 513 s |
| A claim ends before a part with a passing train, and a queued part is paused; without a change of the rules, and with a pause after 8 s without progress | 9 | 467 s |
| That limit, and added entries count as overtaken | 4 | 599 s |
| The same, with the pause after 8 s | 3 | 308 s |
| No timer, but a stretch in one area is paused too while it is queued | 0 | 92 s |
| That without the change of the rules | 7 | 408 s |
| Chosen: the row before, and the claim ends at the border after the passing train's block | 0 of 240, on 48 railways | 90 s |

- Naming the holders misses those that a holder waits for in a third area. An exact rule would pass sets of trains through every request and reply.
- Shortening a claim alone made some railways worse. A train in one area queued behind the claim, stayed due, and claimed the passing train's exit.
- Shortening a claim while its own part is obstructed would make a parked train count as passing, so the part is then claimed whole.
- Shortening the claims of a stretch in one area too starved 18 of 360 runs without chains.

Seeds 0 to 2,399 have a longest wait of 86 s, and 27 have one over 60 s: a cycle through a ticket in one area still lasts until its claim expires. Of 960 seeds that played no part in the choice, one has 120 s, and the others at most 72 s. So that is a measurement, and no bound.
With outages and restarts the test now checks each wait, without the time in which an area is dead: at most 126 s in 480 runs. With that time, one area alone has 196 s.

## Both planners

Python's planner had the same specification and other states. It now has those of Rust, as `PartState` and `Deregistration`, and `python/tests/test_planner_model.py` requires equal requests on drawn sequences.
That gives up their independence. It showed that Python gave up its tickets after a recovery, that Rust sent a needless request after a recall, and [one worse difference](bugs/bug-recovery-stops-train-that-has-left.md).

## What the test found

- A release that is lost in an outage can be superseded by a request that names the block again. The train then held a block beyond a gap, and deadlocked with the train in the gap.
- A restart during an attempt left the same state. Giving back every block beyond a gap would be unsafe after a recovery that loses an area in the middle of a path, so the planner records what it has reached.
- Waiting for the lowest area's claim before every attempt cost two more rounds than a handover within an area. The lowest *claimed* part suffices, which costs one.

## What a second reading found

Each has a script in `crates/crossing/tests`.

| Case | Before | Now |
|---|---|---|
| A path without a held segment | The give-back after the refusal was an empty `Enter`, which released the blocks under the train | A `Move`, which the area refuses |
| Deregistration under a stop | The kept block was stranded | An empty path releases it |
| A restart while a slower area has a stop | The faster area permitted first | No permission for up to 1 s |
| A stop in a superseded reply | Lost if the front was in another area | It applies |
| The near half of an attempt, after a restart or a repetition | It stayed held, and two such trains deadlock | Given back |
| An occupied block after a gap | Given back | Kept |

A test on processes then found that a follow-up request took the lifetime in force when it was sent, so a change prolonged the permission of an application that had stopped.

## Traffic across borders

The partitioner cuts between hubs, where no route runs. Routes are joined in the simulation's plan and not in the generator: the partitioner avoids declared routes, and joining them everywhere
would merge the hubs into one group, which one thread must simulate. 300 trains in 3 areas, at 20 times their speed, crossed 18 times in 20 s.

`scenarios/containment.toml` ran once with all 84 replicas on one shared 32-core machine, in an optimized development build: 50 crossings in 60 s, no violation, collision or deadlock, and a longest wait of 168 ms
in `unaffected_requests`.

## A kept block after its stop

In seed 4,200,000,110, a stopped train reverses, and the client keeps its last block beyond the border for the stop. No request omits that block, so it stays *reached*. The application then names
it again, after a gap. The client gives no reached block back, and the area refuses every request with `HeldBlockAfterGap`. Seed 4,200,000,156 ends in the same refusal.
The client now keeps the block at the border, which leaves no gap in that area, and a segment [stops being reached](bugs/bug-kept-block-stays-beyond-gap.md) when the application's path omits it.
