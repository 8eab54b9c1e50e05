# The comparison of positions missed returning and duplicated track

- **Found by:** A model tester, on 7 replicas. It stopped a block, answered each question of `prepare` truthfully, and queried the track's new block.
- **Symptom:** In each row, the change was accepted and the stopped track had a block without the stop.

| Sequence | Cause | Fix |
|---|---|---|
| A diversion without a curve replaces a block, and the block returns | The comparison took the returning block for the diversion, even against a statement | A statement makes it new track. Without one, the removed block is ambiguous. |
| A line returns in a layout without coordinates | Only its end blocks shared a boundary with new track | Connected removed blocks share their candidates |
| An isolated line is removed, and returns 30 m away | Only a single change compared isolated lines | Removed lines are compared too |
| A block returns after all positions have moved by 50 m | Its neighbours' boundaries had new numbers | They are followed through the successions |
| A line is drawn over a block that the change renames or splits | The retired block explained both | Only unpaired retired blocks explain track |
| A block gets another curve, and a new block takes the former one | Curves change in place | Former curves count for duplicates |
| A boundary moves by 40 m in a drawing at 1:100 | 0.4 m is within the tolerance | Below 1:2 such a change is ambiguous |

A random test of chords and absent coordinates then failed at its third seed: an isolated line became connected. Another rule for connections
would have covered that shape only. Instead, a block's vicinity now includes all that its length allows.
`prepare` also accepted successors for a completely replaced block, and showed restrictions as extending that no longer covered it.

Following only a block's own successions also cut `prepare` from 52.6 s to 3.2 s when 40,000 of 60,000 blocks return (one run each, busy machine).

**Tests:** the last part of `crates/layout/tests/successions.rs`, and `tests/cases/diversion_hides_returning_track.py`.

## Track that returns over 10 m away and with other connections

No comparison finds it, so it lost its restrictions without a message. That was a regression: b7aab04 refused every added block while removed track
was restricted. The cause was that a missing succession meant "stays removed".

| Option | Result |
|---|---|
| A larger vicinity | Not built. Every distance has a counterexample. |
| Refuse every addition, as b7aab04 did | Not built. Track could return only after its restrictions were lifted. |
| `prepare` asks about every removed block | Not built. It would ask forever about unrestricted track, and replicas would not enforce it. |
| Replicas require a succession for each restricted, removed block | Chosen. "Stays removed" is a recorded statement that both dispatchers read. |

Execution checks the snapshot before `apply_change`, so the voted rules are unchanged. It exports that snapshot only for a change that adds blocks to
a layout with retired ones. The added pause was not measured. A block with a complete succession needs no statement and can get none, even if a
restriction of an earlier version still covers it. A succession that `prepare` proposes from the positions counts as stated.

**Tests:** `tests/cases/distant_returning_track_loses_restriction.py`, and `an_addition_needs_a_succession_for_each_restricted_removed_block`.

## Track that moves within one change

A proposed "is removed" satisfied that check, so one change could remove a stopped block and add it far away without a question. So could a partial
return. Now no incomplete succession is proposed while any new track lacks its restrictions, which also replaced the rule for isolated lines.
The price is a statement for each removed block in a change that also builds track. `confirm` makes each dispatcher name the restrictions that end.
That check is the console's: replicas cannot tell a statement from a proposal.

**Tests:** `tests/cases/moved_track_loses_restriction.py`, and `missing_track_may_have_moved_to_new_track_at_any_distance`.

## Review of the replaced tests

| Former test | Successor |
|---|---|
| Both diversion tests | None, which hid the first row. Restored. |
| A part of a block that passes to or from a branch | None. Restored. |
| Renamed lines, overlaid links, random sequences | `successions.rs`, with exact successors after one change |
| Limits on inherited blocks | The vector `change_limits_inherited_blocks` |
| Budgets of the geometric comparison | Replicas compare no positions. |
| Two timeouts for millions of restrictions | Restored for the frozen rules, and `change_pause.rs` for the four implementations |
| `reimport.rs`: blocks retire when an import renumbers them | Exact lists of the blocks that keep their names |
| `reimport.rs`: an import that retires every block gives the origin | `tests/cases/import_replaces_layout_without_origin.py` |
