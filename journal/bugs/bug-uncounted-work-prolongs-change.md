# Work outside the comparison budget prolonged a change

- **Found by:** A model tester, after the [limit on comparisons](bug-overlapping-lines-prolong-change.md). The last cause was found by reading.
- **Symptom:** A change paused all answers. The times are the CPU time of the busiest thread, on a busy shared machine.

| Change | Before | Cause | Fix |
|---|---|---|---|
| 20,000 long tracks between 20,000 restricted ones | 3.4 to 4.2 s | The index split along its longer side, which separates no parallel links. The budget counted no branches | It splits on the axis with less overlap. Branches beyond 128 per search count against the budget, also while groups are paired |
| 600 diagonal blocks under 1,000 speed limits | 13 s | Each restriction collected all rerouted pairs | Beyond 1,048,576 inherited blocks in all, the change is refused with `TooManyInheritedBlocks` |
| A line of 4,000 blocks with 1,000 speed limits of one block | 1.1 to 1.6 s | Each restriction inherited the whole line, which the rules then indexed | The same limit |
| Many blocks joined into one | Over 60 s in the unit test | Each restriction collected all retired blocks of the group | It looks up only its own blocks |

- **Tried:** A limit of 2,097,152. A change just within it took 0.86 and 0.97 s, and missed the deadline. One within half of it took 0.26 to 0.53 s (3 runs).
- **Test:** `a_search_among_long_parallel_lines_visits_few_branches` in `crates/layout/src/drawing.rs`. In `crates/change/src/restrictions/tests.rs`:
  `a_change_whose_searches_visit_too_many_branches_is_refused`, `a_change_that_reroutes_too_many_pairs_for_its_restrictions_is_refused`,
  `a_change_that_extends_too_many_restrictions_is_refused` and `a_restriction_is_compared_only_with_its_own_retired_blocks`.
  12 changes of generated networks, which retire 84 to 60,000 blocks, have the same replacements as before. Listing them takes under 0.1 % of the budget for searches.
- **Cost:** The second and third changes must be divided, which `change prepare` does not predict. Batches of the released rules have no limit, so that they
  replay as before. No new change runs under them. Every set of a correct replica is now of version 3, one such set makes its batch version 3,
  and the state never returns to earlier rules. They apply only to ticks whose correct sets the released program stored.
