# A new import kept moved blocks of a layout without an origin

- **Found by:** A model tester. It was left open by [an earlier fix](bug-reimport-keeps-moved-blocks.md).
- **Symptom:** Parallel tracks moved by one block. The change kept their blocks, whose names then meant other track.
- **Cause:** `change prepare` fitted the origin to the positions. Both sources give equal positions, so no fit can tell which one the cluster has.
- **Fix:** The fit is removed, so every block with a geometry is retired. `--origin-from` supplies the missing fact: the origin of a new import of the
  unedited source. Refusing only fits to parallel tracks was considered, but any tracks that move alike are ambiguous.
- **Test:** `parallel_tracks_without_an_origin_keep_no_block_if_their_ends_move_by_one_block`. The test of the fit is replaced by
  `only_its_own_source_determines_the_origin_of_a_layout_without_one`, and `random_edits_retire_exactly_the_changed_blocks` now supplies the first source.
- **Cost:** Such a cluster needs its source for each change. If that is lost, one change retires every block. `prepare` refuses a file that
  [contradicts the cluster](bug-wrong-origin-moves-stop.md), but cannot verify that it is of the right source.
- **Regression:** A model tester found that this change exceeds the limit of 4,992 connected blocks on Cologne's 7,738. Without its source, such a cluster can change
  only through `export-layout`. The fix stays, because that refusal is safe and the kept blocks were not. The README lists it with that limit.
