# A layout change dropped a closure, a stop order and a speed limit

**Found by** a model tester. All three vanished when a change renamed a whole line, or when one change removed a block and the next added it again.

**Cause.** A restriction passed only to new blocks that shared a boundary or a name with its retired blocks, in the same change. A renamed line shares neither,
and a later change knew nothing of the removed block.

**Fix.** `layout/src/replacement.rs` decides whether a group's new blocks certainly hold all of its old track: they are connected, reach its ends, and are as long.

- If so, the restriction drops the retired blocks.
- If not, it keeps them, and also passes to every group of that change that gains track at the same positions, or on a line without a remaining block.
- While a restriction names a retired block, no change can add one. The refusal names the restriction.

Batches of the released rules replay as before.

**What failed.** A test draws sequences of changes on track whose true identity it knows. It refuted two designs that passed both reported cases:

| Design | Counterexample |
|---|---|
| Join all lines that touch no remaining block | Seed 60. By reading: track can also pass from one dead end to the one opposite. |
| Compare only the ends and lengths of a group | Seed 1239: a new line closes the gap between two old ones, in which a third lay. |

The final design passed 300,000 seeds, of which CI runs 3,000.

**Tests.** `crates/change/src/restrictions/tests.rs`. Under the released rules all 5 fail.

**Cost.** New track near removed track can get a restriction that it does not need, which `change show` lists. After track was shortened or removed, or under a
restriction that a released version extended, dispatchers must impose that restriction again before the next block is added.
