# What a train may assume

**Problem.** Eleven scripts of model testers got a wrong permission from a correct cluster. In each, a client filled a gap in its knowledge with the convenient guess: an unknown block under the rear was skipped,
a reversed segment kept its limit, and the last occupied block that was held counted as the front's.

**Decision.** One function per client decides the permitted range, for one cluster and for a network: `find_permitted_range` and `list_permitted_blocks`. It needs a certified state for every block under
the train, in the direction of the newest request. At first, a block behind the front could have an outdated one, which the first three rows and the last concern.

| Question | Options | Choice |
|---|---|---|
| The rear is in a dead area, and the train restarts | Skip the block; permit nothing; store its state | Store it. Permitting nothing would let a dead area stop a train that only has to leave it. Without the file, nothing is permitted. |
| When to store | At each change of the state; after a certified reply | After a reply. A fenced process still changes its state by requests, and would overwrite its successor's stop. |
| A write fails | Keep the old file; delete it first | Delete it first. An old file could hide a stop, and a missing one only delays the train. |
| The limit after a reversal | The layout's line speed; both limits in the reply; wait for the answer | Wait. A train's layout may be older than a line speed, and a second limit changes the reply in all four implementations. The cost is that a train cannot reverse out of a dead area. |
| The position in Rust | A list; the predicate | A list for `Client`, which has no layout. The other clients keep the predicate, so that programs compile, and ask it about the adjoining segments too. |
| An unconfirmed block under the rear | Stopped once its earlier permission lapses; stopped only by a reply after that | By a reply. The first would strand a train whose area dies just after a tunnel, although silence tells it no more than the reply did. |

**The outdated state was a mistake.** An order that an area imposed after the train had lost its link never reached a train whose front had left. A train cannot tell a dead area from one that it alone has lost,
so whatever lets it leave the first lets it ignore a stop of the second. A longer lifetime for the rear would only move the bound. Now every block needs an unlapsed permission, and nothing is stored. A train has 20 s to clear a dead area.
It cannot reverse out of one either, which for the same reason is no defect.

**The predicate** could not name a block that a change had added, so [the calls that take it are deprecated](bugs/bug-overrun-into-added-block.md).

**Check.** `python/tests/permission_model.py` states the permission in about 20 lines, and both clients must equal it after each of 150 drawn events, in one area and in three. All its segments are marked, so it has no attempts.

Four patches of `experiments/seeded-defects` were rewritten for this code, and have not been run since: `executed-while-moving`, `lapsed-area-permits`, `unproven-switch-permitted` and `wait-for-dead-area`.
