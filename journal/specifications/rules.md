# Specification: interlocking and journeys in version 6

**Status: specified, not built.** It states the differences from the [movement-authority rules](../../docs/authority-rules.md), whose conventions it uses, and moves there as it is built.
[radio.md](radio.md) has the inputs that name a journey, and [interlocking-design](../interlocking-design.md) the reasons and rejected options. Rule number 40 is unused.

## Layout

Version 5 of the layout adds these. An earlier layout has none of them, and an `overlap_m` of 0.

| Addition | Meaning | Limit |
|---|---|---|
| A link's `requirements` | `Vacant(block)` or `Position(block, switch, position)`, on other blocks, for both directions | 32 per link; one position per switch; 8 positions in such a switch |
| A segment's `direction` | `Direction(section, sense)`. Its reverse has the other sense. | One |
| A segment's `zone` | Directed segments that lead to one loop, with its tracks, and a `capacity` | One; a capacity of 1 to 64 |
| A switch's `rest_position` | Where it goes when nothing locks it: a trap diverts, and a barrier opens | |
| A **trackless** block | It has no links and no sensor, and only switches: a crossing's barriers. Its detection is always `Clear`. | Required by links of at most 64 blocks |
| A block's `permits_coupling` | Rule 39 | |
| A segment's `is_mark` | A train may wait with its front at the segment's exit. Only clients read it. | |
| `overlap_m` | Rule 36 | 0 to 1,000 |

A segment's **requirements** are those of its link, its direction, and a `Position` for each position that it needs in its own block. The others are **foreign**. A block is **interlocked** if one of its segments has a requirement, or if a requirement names it.
A requirement, section or zone lies within one area. A single line that crosses a border has no marks inside, so rule 29 takes it whole.

## State

| Part | Contents |
|---|---|
| Routes | At most one per interlocked block: `train`, `segment`, `rank` |
| Per block with switches | Also the **unsettled** switches, and the positions of the last executed command |
| Per train | Also `journey`, at first 0 |
| Passages | Also `journey`, and `kind`: `Ordered`, `Automatic` or `SetBack` |
| Tickets | Also `rank_floor` |
| Per closure | Up to 8 tokens: `worker`, `admitted_train?`; the blocks that are vouched for |

## 11. Permission to move

This replaces obligation 2, under which a train whose answers take longer than its request period, and whose path keeps changing, would never get a permission.

> It accepts a certificate unless it has accepted one for a later request. A certified block is usable only if each request since the certified one has retained it, in that direction and with all blocks between it and that request's first. The lifetime counts from the certified request.

It still obeys the restrictions in any certificate.

## 35. Routes and locks

When a segment of an interlocked block enters a train's `path`, it becomes the block's **route**, in place of any earlier one. Its `rank` is that of rule 25, or 0 for a registration. A retained segment that is reversed reverses the route.

**A route outlasts its release.** It is deleted only:

- by a report that is stored as `Clear` with a date after the block's last release, while no train holds the block and it has no withholding; or
- by **`ReleaseRoute { block }`**, which needs two dispatchers, who have established that the block is empty. It is refused with `UnknownBlock { block }`, or with `BlockHeld { holder }` if the block has a holder.

A released route keeps its block's last release in the state, however old. A route **locks** each requirement of its segment. Locks are derived, and not stored.

### Conflicts

These obstacles of a segment come between 4 and 5 of rule 7. Each examines the segment's requirements in the layout's order, its own positions first and its direction last, and the first that applies gives the obstacle and its **cause**, a block.
A route in the segment's own block is ignored, since the segment would replace it. Within a request, the segments of `path[k..i]` count as this train's routes for `path[i]`, and their blocks as held.
Where several routes fit, that in the lowest block counts.

| # | Condition | Obstacle | Cause |
|---|---|---|---|
| a | Another train's route locks `Vacant` of the segment's block | `Held` by that train | The route's block |
| b | `Vacant(x)`, and another train is the holder of `x` | `Held` by it | `x` |
| c | `Position(x, s, p)`, and a route of **any** train, this one too, locks another position of `s` | `Held` by that train | The route's block |
| d | `Direction`, and another train's route locks the other sense | `Held` by that train | The route's block |
| e | A foreign `Position(x, s, p)` under switch control, `s` is not clamped, `x` has a route, and `s` is neither set to `p` at `T` nor commanded to it, nor needed in `p` by that route | `Held` by the route's train | `x` |
| f | The same, but a closure `id` covers `x` in place of the route | `Closed { id }` | `x` |
| g | A foreign `Position`, whose switch is clamped in another position | `Held { holder: 2^32 - 2 }` | Its block |
| h | `Vacant(x)`, `x` has no route of this train, and `x` is `Occupied` or `Unknown` at `J`, or meets the condition of `AwaitingClear` | That obstacle | `x` |

A passage on the segment's block waives rows d to h, and never another train's lock or holding. The row of rule 25 about an `Unknown` that is `Clear` at `T` also applies to row h. Nothing prevents a registration, or a reversal of retained segments, since the train is there.

### Proof

This replaces the first paragraph of rule 33. A switch is **set to `p`** at `J` if:

- it is clamped in `p`, and its block's observation, if there is one, does not show another `Position`; or
- it is neither clamped nor unsettled, and the observation shows `p`, with `J - date_ms <= report_max_age_ms`.

| Requirement | Proven at `J` if |
|---|---|
| Its own positions | Rule 33 says so, as before. |
| A foreign `Position` | The cluster does not control switches, or the switch is set to it. |
| `Vacant(x)` | `x` has this train's route, or it is `Clear` and no other train is its holder. |
| `Direction` | Always |

A held segment is **proven** if all its requirements are. An `Ordered` passage on its block waives the foreign ones, and a `SetBack` passage all. The rest of rule 33 applies unchanged: an unproven segment has `is_stopped`, or is unconfirmed.

### Commands

A switch's **target** is the position that the routes lock, if they lock exactly one. If none locks it, its target is its `rest_position`, if it has one. A clamped switch has none.

- **When an extension takes a segment,** its free positions in rule 32 also include the locked targets of the block's other switches. With a `SetBack` passage, there is no new command, and a pending one loses its positions.
- **A request commands no other block.** The lock notifies that block's controller, whose report gets the command.
- A new command makes each of its switches unsettled, unless that is set to the commanded position at `T`. Deleting the pending command by step 3 of rule 31 settles all, and stores its positions as the last executed ones.

A switch report gets this step between steps 4 and 5 of rule 31. It runs under switch control, if the block has an observation, no route and no closure. Let `P` be the targets that the observation shows in another `Position`, or whose switch is unsettled.
In a trackless block, `P` omits rest positions unless every block that has a link with a requirement on it is `Clear` at `T`. So barriers stay closed for vehicles without a grant, for a failed sensor, and during a recovery's fence.

| Pending command | The block gets a new command with `P`, if that is not empty and |
|---|---|
| None | Differs from the last executed positions. So a jam is tried once. |
| One | The pending command names a switch whose locked target is another position. |

The last executed positions are emptied when a route is created that locks a switch of the block, so each train tries once. `MoveSwitch` gets a sixth check: a route of another block locks another position of the switch: `BlockHeld { holder }`.
The switch returns to its rest position afterwards, unless a closure covers its block.

### The queue

Two segments in different blocks **conflict** if one requires `Vacant` of the other's block, or if they require different positions of a switch, or different senses of a section.

- A new ticket has `rank_floor = number + 1`. When its claim expires, `ticket_count` rises by 1, and becomes its `rank_floor`.
- An entry is also **passing** if its obstacles are only of rows a to d, and each route that causes one of rows a to c has a `rank` of at least `rank_floor`. So a single line always drains for a train that waits at its other end.
- A ticket's train also **waits for** each train that causes an obstacle of rows a to e for an entry, for the trains that fill its zone (rule 37), and for the train of each older due ticket that is a candidate for its entries.
- The **candidates** for some segments are the 16 oldest tickets of other trains that have an entry in conflict with one of them.
- `path[i]` is also **queued** for the oldest candidate of `path[k..e]` that conflicts with it, is due, and meets conditions 1 and 3 of rule 25. A conflict over a lock that the requesting train's routes already have does not count. The cause is the block of the first such entry.

With an index from each lock to its routes' trains and lowest rank, and to its tickets, the work of a request does not grow with the numbers of trains and routes.

## 36. Overlaps

**The overlap is the last `overlap_m` of the track that a train holds and may use.** So it is granted, locked, proven, queued for and withheld like any other track. Rule 11 gets a fifth obligation:

> The permission ends `overlap_m` before the end of the permitted blocks, unless that is a track end without a border.

To draw up to the end of a platform, a train asks for the blocks that cover its overlap, and gives them back once it stands. If it does not get them, it stops that much earlier. It asks for no overlap in another zone.
`get_permitted_distance_m` subtracts the overlap. `get_permitted_path` omits the blocks that it touches, except those under the train. Across a border, the higher `overlap_m` applies.

A request is **equipped** if its header's `value` has bit 1. If `overlap_m` is not 0, each segment has the obstacle `Held { holder: 2^32 - 3 }` for any other request, before obstacle 1, unless the train has a passage on it.
A reply to an equipped request always ends with `unconfirmed_mask: u64`, `overlap_m: u16` and `cause: block?`. Other trains can obey all further requirements, since those only use `Held` and `is_stopped`.

With blocks of `L` m, a train of `l` m and a deceleration `a`, a path of 64 segments allows about `v` in `v² / 2a + 3 s × v = 63 L - l - overlap_m`. For 50 m, 400 m and 0.7 m/s² that is 213 km/h, and 300 km/h needs blocks of 90 m.

## 37. Single lines

`Direction` keeps opposing trains apart, and lets following ones advance block by block. A zone keeps a train out until the next loop has room.

A train is **in** the zone of the last segment of its `path`. A zone is **full** for a train that is not in it if at least `capacity` other trains are. A train whose path reaches beyond the zone has its next section, and no longer counts.

**An extension does not end in a full zone.** In rule 7, a marked segment of such a zone counts as unmarked in step 2, unless the train has a passage on it. If that lowers `e`, then `b` becomes the lowest index from the new `e` on whose segment is in a full zone, if that is lower than `b`.
Its obstacle is `Held` by the lowest train in the zone, and the cause is that train's last block. The ticket's `m` still follows the request's marks. A ticket whose last entry is in a full zone is not due. `Claim` and `Wait` have that obstacle if `path[m]` is in a full zone.

A line of loops is free of deadlock if each loop's capacities add up to at most its tracks, each direction has at least 1, and a train takes a free track or its direction's own. An exit to double track needs no zone.

## 38. Possessions

The configuration lists the **workers**, who are numbered like dispatchers and are never the second of two. A worker's command is refused with `NotAuthorized`, unless it is a query, a stop or its lift as for a guest, or one of the first three below, which nobody else may send.
Each of these commands has a closure's `id` and `serial`, and is first refused with `UnknownClosure` unless a closure has both.

| Command | Further checks | Effect |
|---|---|---|
| `TakeToken` | 1. The sender has none, and the closure is not in force: `NotInForce`. 2. It has 8 tokens of others: `TooManyTokens` | The sender has a token. |
| `ReturnToken` | The sender has none: `NoToken` | The token is deleted. |
| `AdmitTrain { train? }` | 1. `NoToken`. 2. `UnknownTrain` | It becomes the token's `admitted_train`. |
| `RevokeToken { worker }`, by two dispatchers | That worker has none: `NoToken` | The token is deleted. |
| `VouchForBlocks { blocks }`, by two dispatchers | 1. The block list checks with limit 64. 2. Any block is not in the closure: `UnknownBlock { block }`. 3. Any is `Clear` at `T`, or has a holder: `BlockNotUnknown { block }` | They replace the closure's vouched blocks. |

- A closure is **in force** as before, but a vouched block need not be `Clear`. A block is no longer vouched for once it enters a train's `path`.
- `Lift` of a closure with a token is refused with `TokenOut { worker }`, the lowest, after the check of its serial.
- `PermitPassage` or `PermitSetBack` with that `closure` is refused likewise, as its last check, unless each token's `admitted_train` is its train. Taking effect empties those fields.
- A change that would retire a block of such a closure without a complete succession is refused with `TokenOut`.
- `RevokeKeys` of a worker leaves its tokens. A recovery that may have lost answers gives each closure a token of worker 2^32 - 1, as a ninth if necessary.

## 39. Starting and coupling

An accepted `Register` gives the train an `Automatic` passage of 40 km/h on each of its blocks that has none. So it moves on sight until it has released them. Such a passage waives no row of rule 35, and no proof.

**`Couple { path, marks }`** acts as an `Enter`. But if the block of its last segment has `permits_coupling`, is `Occupied` and has no holder, it lacks obstacle 5. Taking it gives the train an `Automatic` passage of 20 km/h there. It creates no ticket for that block.
To couple, the standing train deregisters, and the other takes its block. To split, one releases the block, and the other registers.

**`PermitSetBack { train, blocks, closure? }`** acts as a `PermitPassage` of 5 km/h and the kind `SetBack`, which also waives a clamp's obstacle. It recovers a train that has overrun onto a switch, under the eyes of staff.

## 41. Journeys

A [`Start`](radio.md#the-input-start) gives the rules its `journey` with its request. Rule 23's withholding comes first, if it takes over. Then the first row that applies decides:

| Condition | Result |
|---|---|
| `journey` is 0 | The request executes without marks. |
| It is the stored one | The request executes. |
| The request is `Deregister` | The train's passages of that journey outside its `path` are deleted, and the outcome is `Accepted(PathEnd)`. |
| The request is `Register` | It is checked as if the train were not registered and its journey had **begun**. If it passes, the journey begins, the other held blocks are released, and it executes. |
| Otherwise | The journey begins, whatever the request's outcome, and the request executes. |

When a journey **begins**, it is stored, the train's permit is withdrawn, and its ticket and the yield orders that name it are deleted. A deregistration sets the stored journey to 0, and of the passages it deletes only those on held blocks and those of that journey.

A passage has the stored journey when it takes effect, or that of the wrapper **`WithJourney { journey, command }`**, which may enclose a `WithSerial`. Without the wrapper, its journey is 0 if the train is not registered and has no ticket.

- Outside the train's `path`, a passage admits the train only if its journey is the stored one. Otherwise it exists only for reservations, closures' force, withdrawals and queries.
- An accepted `Register`, and its checks, treat the passages of journey 0 as the new journey's. So dispatchers can let a train register on a failed sensor.
- A console reads the journey in an area where the train is registered, and names it in all areas.

## Changes, recoveries and conversion

- A change may add requirements, zones and flags in place. Each held block that becomes interlocked gets a route with `rank` 0, and so does each withheld one. A train then stops where a new requirement is not proven.
- A change is refused with `BlockHeld` if a route's segment would lose a requirement, or if it retires a block that a route locks. A retired block's route is deleted.
- `overlap_m` may change at any time. Each reply states the one that applies to it.
- A recovery makes all switches with a pending command unsettled, and empties the last executed positions.
- A state of version 5 gets those same routes, unsettled switches and empty positions. Its journeys are 0, its passages `Ordered`, and each ticket's `rank_floor` is `number + 1`.

## Encoding

`Passage` and `SwitchRecord` keep their encodings in the existing replies. A snapshot uses the longer records, and ends with `routes`, `journeys` that are not 0, and `possessions` that are not empty, each ascending.

```
Request         7 Couple { path, marks: u64 }
Command         30 ReleaseRoute { block }                   35 VouchForBlocks { id, serial, blocks }
                31 TakeToken { id, serial }                 36 PermitSetBack { train, blocks, closure: id? }
                32 ReturnToken { id, serial }               37 WithJourney { journey: u64, command: Command }
                33 AdmitTrain { id, serial, train: train? } 38 ShowPossession { id }
                34 RevokeToken { id, serial, worker }       39 ShowLocks { block }      40 ShowJourney { train }
CommandReply    18 Possession { record: Possession }
                19 Locks { route: Route?, lockers: [Route] }       the first 32 routes of other blocks that lock it or one of its switches
                20 Journey { journey: u64, is_registered: bool, passages: [PassageRecord] }
CommandRefusal  30 NotInForce | 31 TooManyTokens | 32 NoToken | 33 TokenOut { worker }

Route           { block, train, segment, rank: u64 }
Possession      { id, tokens: [Token], vouched_blocks: blocks }
Token           { worker, admitted_train: train? }
PassageRecord   { passage: Passage, journey: u64, kind: 0 Ordered | 1 Automatic | 2 SetBack }
SwitchState     { record: SwitchRecord, unsettled: [u16], executed_positions: [SwitchPosition] }
Ticket          as before, and rank_floor: u64
```

## Outside the rules

| Part | Must |
|---|---|
| Safety monitor | Veto two routes in conflict by an extension, a permission over an unproven requirement, a command against a lock, and the lift of a closure with a token. |
| Notifications | Notify a route's train when a requirement's proof changes, a waiting train when its cause changes, and a controller when a target changes. |
| Importers: fouling | Move a boundary beyond the clearance point. Otherwise require the `Position` that keeps vehicles off the fouling link and `Vacant` of its block if that has none. `Vacant` alone would forbid parallel moves at a crossover. |
| Importers: flanks | Follow each other leg for 200 m. Require the first switch or derailer that can divert, and `Vacant` of the blocks before it. A switch that one stretch between marks needs in both positions protects neither: limit the speed. Derailers and traps rest diverting. |
| Importers: crossings | Make a trackless block per site with barriers or lights, and cut a short block around it. Limit the speed at the others. |
| Importers: single lines | Make a section between two loops, and a zone per direction. Its capacity is 1 at a loop between single lines, and the number of tracks at a terminus. A segment is a mark unless its block has a switch or a foreign requirement, is required `Vacant`, or lies in a section that crosses a border. |
| `layout check`, `partition` | Refuse a requirement across a border, and two conflicting segments between consecutive marks. Keep each requirement, section and zone in one area. |
| Clients | Mark by default each `is_mark` segment at which the train's length and the overlap also lie on marks. |
| Simulated railway | Have overruns, runaway vehicles, road traffic and workers, which collide when the requirements are removed. |
