# Specification: interlocking and journeys in version 6

**Status: specified, not built.** It states the differences from the [movement-authority rules](../../docs/authority-rules.md), whose conventions it uses, and moves there as it is built.
[radio.md](radio.md) has the inputs that name a journey, and [interlocking-design](../interlocking-design.md) the reasons and rejected options. A [review](../review-of-specifications.md) has the counterexamples behind some details. Rule number 40 is unused.

## Layout

Version 5 of the layout adds these. An earlier layout has none of them, and an `overlap_m` of 0.

| Addition | Meaning | Limit |
|---|---|---|
| A link's `requirements` | `Vacant(block)` or `Position(block, switch, position)`, on other blocks, for both directions | 32 per link; one position per switch; 8 positions in such a switch |
| A segment's `direction` | `Direction(section, sense)`. Its reverse has the other sense. | One |
| A segment's `zone` | Directed segments that lead to one loop, with its tracks, and a `capacity`. At a terminus it has the tracks in both directions. | One; a capacity of 1 to 64 |
| A switch's `rest_position` | Where it goes when nothing locks it: a trap diverts, and a barrier opens | |
| A **trackless** block | It has no links and no sensor, and only switches: a crossing's barriers. Its detection is always `Clear`, its `BlockRecord` `Silent`, and it stores no report, release or fence. | Required by links of at most 64 blocks |
| A block's `permits_coupling` | Rule 39 | |
| A segment's `is_mark` | A train may wait with its front at the segment's exit. Only clients read it. | |
| `overlap_m` | Rule 36 | 0 to 1,000 |

A segment's **requirements** are those of its link, its direction, and a `Position` for each position that it needs in its own block. The others are **foreign**. A block is **interlocked** if it has a switch, if one of its segments has a requirement, or if a requirement names it.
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

> It accepts a certificate unless it has accepted one for a later request. A certified block is usable only if each request since the certified one has named it, in that direction, and has named before it only blocks of that certificate. The lifetime counts from the certified request.

It still obeys the restrictions in any certificate.

## 35. Routes and locks

When a segment of an interlocked block enters a train's `path`, it becomes the block's **route**, in place of any earlier one. Its `rank` is that of rule 25, or 0 for a registration. A retained segment that is reversed reverses the route.

**A route outlasts its release.** It is deleted only:

- by a report that leaves the block `Clear` at `T` without the condition of `AwaitingClear`, if no train holds the block, and it has no withholding after rule 23; or
- by **`ReleaseRoute { block }`**, which needs two dispatchers, who have established that nothing moves in the block. It is refused with `UnknownBlock { block }`, or with `BlockHeld { holder }` if the block has a holder. It applies also without a route.

A route **locks** each requirement of its segment. Locks are derived, and not stored.

### Conflicts

These obstacles of a segment come between 4 and 5 of rule 7. The first row that applies gives the obstacle and its **cause**, a block. Within a row, the first requirement decides: the segment's own positions by ascending switch, and then its link's in the layout's order.
Where several routes fit, that in the lowest block counts. A route in the segment's own block is ignored, since the segment would replace it.
For `path[i]`, the segments of `path[k..i]` are **planned**, and so are the earlier entries for an entry of a ticket. They count as this train's routes, in place of those in their blocks.

| # | Condition | Obstacle | Cause |
|---|---|---|---|
| a | Another train's route locks `Vacant` of the segment's block | `Held` by that train | The route's block |
| b | `Vacant(x)`, and another train is the holder of `x` | `Held` by it | `x` |
| c | `Position(x, s, p)`, and a route of **any** train, this one too, locks another position of `s` | `Held` by that train | The route's block |
| d | `Direction`, and another train's route locks the other sense | `Held` by that train | The route's block |
| e | A foreign `Position(x, s, p)` under switch control, `s` is neither clamped nor set to `p` at `T`, the pending command lacks that position, and `x` has a route that is not planned and does not need it | `Held` by the route's train | `x` |
| f | The same, but in place of the route a closure covers `x`, of which `id` is the lowest | `Closed { id }` | `x` |
| g | A foreign `Position`, whose switch is clamped in another position | `Held { holder: 2^32 - 2 }` | Its block |
| h | `Vacant(x)`, this train neither holds `x` nor has planned it, and `x` is `Occupied` or `Unknown` at `J`, or meets the condition of `AwaitingClear` | That obstacle | `x` |
| i | The segment's zone is [full](#37-single-lines) | `Held` by the lowest train in it | That train's last block |

An `Ordered` or `SetBack` passage on the segment's block waives rows d to i. The row of rule 25 about an `Unknown` that is `Clear` at `T` also applies to row h. Nothing prevents a registration, or a reversal of retained segments, since the train is there.

### Proof

This extends rule 33. A switch is **set to `p`** at `J` if:

- it is clamped in `p`, and its block's observation, if there is one, does not show another `Position`; or
- it is neither clamped nor unsettled, the pending command has no other position for it, and the observation shows `p`, with `J - date_ms <= report_max_age_ms`.

| Requirement | Proven at `J` if |
|---|---|
| Its own positions | Rule 33 says so, as before. |
| A foreign `Position` | The cluster does not control switches, or the switch is set to it. |
| `Vacant(x)` | `x` has this train's route, or it is `Clear` at `J` and no other train is its holder. |
| `Direction` | Always |

A held segment is **proven** if all its requirements are. An `Ordered` or `SetBack` passage on its block waives the foreign ones. A `SetBack` passage also waives its own, while no command is pending there.
The rest of rule 33 applies unchanged: an unproven segment has `is_stopped`, or is unconfirmed.

### Commands

A switch's **target** is the position that the routes lock, if they lock exactly one. If none locks it, its target is its `rest_position`, if it has one. A clamped switch has none.

- **An extension** first creates all its routes. In rule 32's commands, but not in its recall or in rule 33, a segment's free positions then include the locked targets of the block's other switches. With a `SetBack` passage, there is no new command, and a pending one loses its positions.
- **A request commands no other block.** The lock notifies that block's controller, whose report gets the command.
- A new command makes each of its switches unsettled, unless that was set to the commanded position at `T` before it. Deleting the pending command by step 3 of rule 31 settles all, and stores its positions as the last executed ones.

A switch report gets this step between steps 4 and 5 of rule 31. It runs under switch control, if the block has an observation, no route and no closure. Let `P` be the targets to which their switches are not set at `T`.
In a trackless block, `P` omits the switches that no route locks, unless every existing block that has a link with a requirement on it is `Clear` at `T`. So barriers stay closed for vehicles without a grant, for a failed sensor, and during a recovery's fence.

| Pending command | The block gets a new command with `P`, if that is not empty and |
|---|---|
| None | Differs from the last executed positions. So a jam is tried once. |
| One | The pending command names a switch whose locked target is another position. |

The last executed positions are emptied when a segment becomes a route that locks a switch of the block, except by a reversal, so each train tries once. `MoveSwitch` gets a sixth check: a route of another block locks another position of the switch: `BlockHeld { holder }`, with the train of the lowest such block.
The switch returns to its rest position afterwards, unless a closure covers its block.

### The queue

Two segments in different blocks **conflict** if one requires `Vacant` of the other's block, or if they require different positions of a switch, or different senses of a section.

- A new ticket has `rank_floor = number + 1`. When claims expire, by ascending train, `ticket_count` rises by 1 for each, and becomes its `rank_floor`.
- An entry that meets a row, other than by `AwaitingClear`, is not available. It is **passing** if it would be available or passing without the rows, and if each row that it meets is d, or is caused only by other trains' routes with a `rank` of at least `rank_floor`.
  Rows b and h are caused by the route of `x`, if it has one. Rows f, g and i are caused by no route.
- A ticket with an entry that meets row d **drains** its section. It has no entry in any block for the purpose of counting there, and conflicts only by its directions. So it stops new trains from entering at the other end, and delays nobody else.
- A ticket's train also **waits for** each other train that causes one of rows a to e for an entry, for each train in the zone of row i, and for the train of each older due ticket that is a candidate for its entries.
- The **candidates** for some segments are the 16 oldest tickets of other trains that have an entry in conflict with one of them. A conflict over a section whose sense the asking train's routes already lock does not count.
- A candidate of `path[k..e]`, or of `path[k..=m]` in rule 29, that conflicts with `path[i]` and is due meets condition 2 of rule 25 for it. `e` is that before step 3 of rule 7. If the oldest ticket that meets all conditions meets the second only so, the cause is the block of its first conflicting entry.

An index from each lock to its routes' trains and ranks, and to its tickets, keeps the work of a request independent of the numbers of trains and routes.

## 36. Overlaps

**The overlap is the last `overlap_m` of the track that a train holds and may use.** So it is granted, locked, proven, queued for and withheld like any other track. Rule 11 gets a fifth obligation:

> The permission ends `overlap_m` before the end of the permitted blocks, unless that is a track end without a border, or the last of them is on sight at 20 km/h or less.

To draw up to the end of a platform, a train asks for the blocks that cover its overlap, and gives them back once it stands. Its permitted distance is then 0, and no error. If it does not get them, it stops that much earlier. It asks for no overlap in another zone.
`get_permitted_distance_m` subtracts the overlap. `get_permitted_path` omits the blocks that it touches, except those under the train. Across a border, the higher `overlap_m` applies.

A request is **equipped** if its header's `value` has the bit of value 2. If `overlap_m` is not 0, each segment has the obstacle `Held { holder: 2^32 - 3 }` for any other request, before obstacle 1, unless the train has a passage on it.
A request whose `path[b]` has it ends with `Obstructed` and without a ticket. No entry of a ticket has it.
A reply to an equipped request always ends with `unconfirmed_mask: u64`, `overlap_m: u16` and `cause: block?`, which is that of the outcome's obstacle if rule 35 gives one. Other trains can obey all further requirements, since those only use `Held` and `is_stopped`.

With blocks of `L` m, a train of `l` m and a deceleration `a`, a path of 64 segments allows about `v` in `v² / 2a + 3 s × v = 63 L - l - overlap_m`. For 50 m, 400 m and 0.7 m/s² that is 213 km/h, and 300 km/h needs blocks of 90 m.

## 37. Single lines

`Direction` keeps opposing trains apart, and lets following ones advance block by block. A zone keeps a train out until the next loop has room.

A train is **in** the zone of the last segment of its `path`, which for a request is the retained one. A zone is **full** for a train that is not in it if at least `capacity` trains are. Row i of rule 35 then keeps it out, whatever its marks.
A train whose path reaches beyond the zone has its next section, and no longer counts.

A line of loops is free of deadlock if each loop's capacities add up to at most its tracks, each direction has at least 1 and keeps to that many tracks of its own, and a train takes a free one of those. An exit to double track needs no zone.

## 38. Possessions

The configuration lists the **workers**, who are numbered like dispatchers, after a change's guests. They count as guests where `Lift` looks for the only dispatcher. A worker's command is refused with `NotAuthorized`, unless it is a query, a stop or its lift as for a guest, or one of the first three below, which nobody else may send.
Each of these commands has a closure's `id` and `serial`, and is first refused with `UnknownClosure` unless a closure has both.

| Command | Further checks | Effect |
|---|---|---|
| `TakeToken` | 1. The sender has none, and the closure is not in force: `NotInForce`. 2. The sender has none, and it has 8 or more: `TooManyTokens` | The sender gets a token without an `admitted_train`, unless it has one. |
| `ReturnToken` | The sender has none: `NoToken` | The token is deleted. |
| `AdmitTrain { train? }` | 1. `NoToken`. 2. `UnknownTrain` | It becomes the token's `admitted_train`. |
| `RevokeToken { worker }`, by two dispatchers | That worker has none: `NoToken` | The token is deleted. |
| `VouchForBlocks { blocks }`, by two dispatchers | 1. The block list checks with limit 64. 2. Any block is not in the closure: `UnknownBlock { block }`. 3. Any is `Clear` at `T`, or has a holder: `BlockNotUnknown { block }` | They replace the closure's vouched blocks. |

- A closure is **in force** as before, but a vouched block need not be `Clear`, and no passage on one of its blocks may have it as its `closure`, whatever the journey. A block is no longer vouched for once it enters a train's `path`, or is retired.
- The deletion of a token deletes the proposals of `RevokeToken` for it. `Lift` deletes the vouched blocks, and no proposal of these five commands.
- `Lift` of a closure with a token is refused with `TokenOut { worker }`, the lowest, after the check of its serial.
- `PermitPassage` or `PermitSetBack` with that `closure` is refused likewise, after the check of its serial, with the lowest worker whose `admitted_train` is not its train. Taking effect empties those fields.
- A change that would retire a block of such a closure without a complete succession is refused with `TokenOut`, as its last check, with the lowest worker of the lowest such closure.
- `RevokeKeys` of a worker leaves its tokens. A recovery that may have lost answers gives each closure a token of worker 2^32 - 1 unless it has one, as a ninth if necessary, and empties each `admitted_train`.

## 39. Starting and coupling

An accepted `Register` gives the train an `Automatic` passage of 40 km/h on each of its blocks that has none. So it moves on sight until it has released them. An `Automatic` passage has the stored journey, and no `closure` or `is_handover`.

**`Couple { path, marks }`** acts as an `Enter`. But if the block of its last segment has `permits_coupling`, is `Occupied` and has no holder, it lacks obstacle 5 in this request, though not as an entry of a ticket.
If it is taken so, and no passage admits the train there, it gets an `Automatic` passage of 20 km/h, and does not become restorable.
To couple, the standing train deregisters, and the other takes its block. To split, one releases the block, and the other registers.

**`PermitSetBack { train, blocks, closure? }`** acts as a `PermitPassage` of 5 km/h without a `giver`, also in rule 24 and for `Lift`. Its kind `SetBack` also waives the clamp of obstacle 4. It recovers a train that has overrun onto a switch, under the eyes of staff.

## 41. Journeys

A [`Start`](radio.md#the-input-start) gives the rules its `journey` with its request, if it has one. Rule 23's withholding comes first, if it takes over. Then the first row that applies decides. Any other request executes as in the second row.

| Condition | Result |
|---|---|
| `journey` is 0 | The request executes without marks. |
| It is the stored one, or the train's status is not `Active` | The request executes. |
| The request is `Deregister` | The train's passages of that journey outside its `path` are deleted, and the outcome is `Accepted(PathEnd)`. |
| The request is `Register` | All held blocks are released, the journey **begins**, and the request executes. If it is refused, none of this happens. |
| Otherwise | The journey begins, whatever the request's outcome, and the request executes. |

When a journey **begins**, it is stored, the train's permit is withdrawn, and its ticket and the yield orders that name it are deleted. A deregistration deletes only the passages on held blocks and those of the stored journey, and then sets that to 0.

A passage has the stored journey when it takes effect, or that of the wrapper **`WithJourney { journey, command }`**. Without the wrapper, its journey is 0 if the train is not registered and has no ticket.
The wrapper encloses a `PermitPassage` or `PermitSetBack`, or a `WithSerial` of one. It stays in a proposal, so both dispatchers must name the journey. In all else it acts as its command.

- Outside the train's `path`, a passage admits the train only if its journey is the stored one. Otherwise it exists only for reservations, closures' force, withdrawals and queries.
- For a `Register`, a passage of journey 0 on one of its blocks admits the train too. So dispatchers can let a train register on a failed sensor.
- When a block enters the `path`, a passage on it gets the stored journey if it has admitted the train, and is otherwise deleted.
- A console reads the journey in an area where the train is registered, and names it in all areas.

## Changes, recoveries and conversion

- A change may alter requirements, zones, rest positions and flags in place. Each held block that becomes interlocked gets a route with `rank` 0, and so does each other withheld one, from its withholding. A train then stops where a new requirement is not proven.
- After check 2 of rule 27, a change is refused with `BlockHeld { block, holder }` for the lowest route that it does not retire, and whose segment would lose a requirement or has one on a block that it retires. The route of a block that is retired, or no longer interlocked, is deleted.
- `overlap_m` may change at any time. Each reply states the one that applies to it.
- A recovery makes all switches of each block with a pending command unsettled, and empties the last executed positions. The pending command of a trackless block loses its positions.
- A state of version 5 gets routes as if all its blocks with switches became interlocked, and the unsettled switches of a recovery. Its journeys are 0, its passages `Ordered`, and each ticket's `rank_floor` is `number + 1`.

## Encoding

`Passage` and `SwitchRecord` keep their encodings in the existing replies. A snapshot uses the longer records, also for a block that has only last executed positions, and ends with `routes`, `journeys` that are not 0, and `possessions` with a token or a vouched block.
Each list ascends by its first field, and `passages` by train and block. `worker` is a `u32`. The three queries are refused with `UnknownClosure`, `UnknownBlock { block }` and `UnknownTrain`.

```
Request         7 Couple { path, marks: u64 }
Command         30 ReleaseRoute { block }                   35 VouchForBlocks { id, serial, blocks }
                31 TakeToken { id, serial }                 36 PermitSetBack { train, blocks, closure: id? }
                32 ReturnToken { id, serial }               37 WithJourney { journey: u64, command: Command }
                33 AdmitTrain { id, serial, train: train? } 38 ShowPossession { id }
                34 RevokeToken { id, serial, worker }       39 ShowLocks { block }      40 ShowJourney { train }
CommandReply    18 Possession { record: Possession }
                19 Locks { route: Route?, lockers: [Route] }       the routes of the lowest 32 other blocks that lock it or a switch in it
                20 Journey { journey: u64, is_registered: bool, passages: [PassageRecord] }
CommandRefusal  30 NotInForce | 31 TooManyTokens | 32 NoToken | 33 TokenOut { worker }

Route           { block, train, segment, rank: u64 }
JourneyRecord   { train, journey: u64 }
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
| Importers: flanks | Follow each other leg for 200 m. Require the first switch or derailer that can divert, and `Vacant` of the blocks before it. Limit the speed if there is none, and if a path needs that switch in both positions without room for a train and its overlap in between. Derailers and traps rest diverting. |
| Importers: crossings | Make a trackless block per site with barriers or lights, and cut a short block around it. Limit the speed at the others. |
| Importers: single lines | Make a section between two loops, and a zone per direction. Its capacity is 1 at a loop between single lines, and the number of tracks at a terminus. A segment is a mark unless its block has a switch or a foreign requirement, is required `Vacant`, or lies in a section that crosses a border. |
| `layout check`, `partition` | Refuse a requirement across a border, and two conflicting segments between consecutive marks. Keep each requirement, section and zone in one area. |
| Clients | Mark by default each `is_mark` segment at which the train's length and the overlap also lie on marks. |
| Simulated railway | Have overruns, runaway vehicles, road traffic and workers, which collide when the requirements are removed. |

## Open

| Subject | Gap |
|---|---|
| Work | It is bounded, but a request can examine about 4,000 tickets of 64 entries with 32 requirements each, and their dependencies. Evaluate each ticket once per request, measure the worst case, and lower the limits if necessary. |
| The queue | Its rules for locks are not model-checked. Nor is the claim of rule 37. |
| A train's own locks | A train that is longer than the importer assumes can be `Held` by itself in row c, which no passage waives. |
| Zones | Unregistered vehicles on a loop's track do not count, so a train can be admitted without a free track. A reversal in a loop can deadlock. So can a train that takes the other direction's track, if the one before it gives its next section back. One train overtakes another only at a capacity of 2, or by passages. |
| Capacity | 53 trains an hour need a capacity of about 5, which only a terminus gets from the importers. |
| Without switch control | Flank switches and barriers are locked against other routes, and never proven. |
| Recovery | A closure that only the lost batches had is gone with its tokens. The procedure must have dispatchers call the workers before they lift the recovery's stop. |
| Possessions | No further worker gets a token while an admitted train is inside. Two dispatchers can move a switch there without consent. |
| Version 0.5.0 | Its consoles cannot decode `TokenOut`, and its tools read no layout of version 5. Its trains get no track once `overlap_m` is not 0. Upgrade each before that change. |
