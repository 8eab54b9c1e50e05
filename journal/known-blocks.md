# What a train may assume

Since 0.6.0 [no block is permitted on an outdated state](bugs/bug-stop-misses-rear-in-silent-area.md), and no blocks are stored. The rest is the decision for 0.5.0.

**Problem.** Eleven scripts of model testers got a wrong permission from a correct cluster. In each, a client filled a gap in its knowledge with the convenient guess: an unknown block under the rear was skipped,
a reversed segment kept its limit, and the last occupied block that was held counted as the front's.

**Decision.** One function per client decides the permitted range, for one cluster and for a network: `find_permitted_range` and `list_permitted_blocks`. It needs a certified state for every block under
the train, in the direction of the newest request. Only a block behind the front may have an outdated one.

| Question | Options | Choice |
|---|---|---|
| The rear is in a dead area, and the train restarts | Skip the block; permit nothing; store its state | Store it. Permitting nothing would let a dead area stop a train that only has to leave it. Without the file, nothing is permitted. |
| When to store | At each change of the state; after a certified reply | After a reply. A fenced process still changes its state by requests, and would overwrite its successor's stop. |
| A write fails | Keep the old file; delete it first | Delete it first. An old file could hide a stop, and a missing one only delays the train. |
| The limit after a reversal | The layout's line speed; both limits in the reply; wait for the answer | Wait. A train's layout may be older than a line speed, and a second limit changes the reply in all four implementations. Behind the front, a [current layout](bugs/bug-no-reversal-out-of-dead-area.md) now suffices. |
| The position in Rust | A list; the predicate | A list for `Client`, which has no layout. The other clients keep the predicate, so that programs compile, and ask it about the adjoining segments too. |
| An unconfirmed block under the rear | Stopped once its earlier permission lapses; stopped only by a reply after that | By a reply. The first would strand a train whose area dies just after a tunnel, although silence tells it no more than the reply did. |

**What stays.** An order that an area imposes after the train has lost its link does not reach a train whose front has left that area. [Ending the permission](bugs/bug-stop-misses-rear-in-silent-area.md) instead would stop every train that is leaving a dead area.
The console must not call such a train covered.

**Check.** `python/tests/permission_model.py` states the permission in about 20 lines, and both clients must equal it after each of 150 drawn events, in one area and in three. All its segments are marked, so it has no attempts.

Four patches of `experiments/seeded-defects` were rewritten for this code, and have not been run since: `executed-while-moving`, `lapsed-area-permits`, `unproven-switch-permitted` and `wait-for-dead-area`.

The predicate cannot name a block that a change has added, so [the calls that take it are deprecated](bugs/bug-overrun-into-added-block.md).
