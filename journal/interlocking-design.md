# The design of the interlocking

[specifications/rules.md](specifications/rules.md) is the result.

## Problem

A grant protects only the train's own blocks. All 2,930 switches of Cologne have open flanks. On a single line, 17 of 20 opposing pairs deadlocked with default marks, and marks at the loops only carried 10 trains an hour, against SUMO's 54.
Every rule is written in four implementations, a model, the monitor and the checkers, so each stored fact and special case costs about 27 files.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What is stored | A lock per element and train; one route per block | The route. Locks follow from the layout, so a release, a withholding or a change has nothing else to update. |
| Overlaps | End requirements with their own locks, and a flag for a standing train; held track that the client does not use | Held track. It needs no rule, and its switches and flanks are protected too. The price is that a train must ask for one more block to reach a platform's end. |
| A barrier | A new kind of element and device; a block without track | The block. Controllers, commands, clamps, keys and their displays stay as they are. |
| Who commands a flank switch | The request; that block's next switch report | The report. It takes the same rounds, a request touches no other block, and rest positions need no further rule. |
| Proof of a flank switch | Per block, as for own switches; per switch | Per switch. Otherwise setting one end of a slip would stop a train that relies on the other. |
| A lock's obstacle | A new variant; `Held` with a cause | `Held`. Trains of 0.5.0 can read it, and the queue already follows it. |
| Room at a loop | Reserve a named track; store admissions; count the paths that end in a zone | Count. A path of 3 blocks names no track, and the count needs no state. Direction locks alone deadlocked 9 of 10 emulated runs, and none with a count. |
| A full zone | It unmarks its segments; it is an obstacle | An obstacle. The queue, `Claim` and trains with any marks then need no further rule. The price is that no train passes through a full zone. |
| A lock in the queue | Passing while its holder moves, by a timer; by the routes' ranks | Ranks. With a timer, a train behind a parked one would delay the main line. |
| Starting and coupling | New state; a passage | A passage that waives nothing |

Left out: closures that lock diverting switches, platforms with several holders, and timetable order.

## Risks

- An overlap of 50 m lengthens the headway on 1 km blocks by about 2%, and the capacity without one was 53 trains an hour.
- A barrier stays closed until its block is cleared, so it needs a short block.
- A capacity above 1 is safe from deadlock only if trains take any free track of their direction.

The specification ends with what is still open, and a [review](review-of-specifications.md) has the errors of its first draft.
