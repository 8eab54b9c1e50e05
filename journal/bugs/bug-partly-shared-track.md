# A change missed track that two lines shared only in part

- **Found by** a model tester, in the fixes for diversions and rerouted lines.
- **Symptom.** A branch took over a part of a closed block without its closure. A new link that extended 10 m past a held block was no duplicate.
- **Cause.** A line was compared only at its ends and its middle.
- **Fix.** Lines are compared by the intervals that they share (`layout/src/drawing.rs`).
- **Tests.** `a_part_of_a_block_that_passes_to_or_from_a_branch_keeps_its_restrictions` and `a_new_link_shares_no_part_of_a_restricted_block` in
  `crates/change/src/restrictions/tests.rs`.
- **Cost.** None.
