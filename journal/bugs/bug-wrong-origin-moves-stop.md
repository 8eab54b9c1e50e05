# `--origin-from` accepted the edited source, and a stop moved to other track

- **Found by:** A model tester, in [the fix for fitted origins](bug-fitted-origin-keeps-moved-blocks.md), in 2 of 2 runs.
- **Symptom:** The median of 9 tracks moved by one block, and the operator passed the edited import. The change kept the 4 moved blocks and retired the other 32.
- **Cause:** One equal position sufficed, and the origin's own track always has them.
- **Fix:** Most positions must be equal, in one of the layouts that the cluster has had. Comparing only the current one refused the right source
  after large changes, in `random_edits_retire_exactly_the_changed_blocks`.
- **Test:** `prepare_refuses_the_origin_of_an_edited_source` in `crates/cli/tests/configuration.rs` failed before. The tester's change is refused, and its control holds.
- **Cost:** None. If most tracks have moved alike, both sources give equal positions, so only the operator can tell them apart.
