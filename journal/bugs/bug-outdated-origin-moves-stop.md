# `--origin-from` accepted an edited or outdated source

- **Found by:** A model tester, in [the first check](bug-wrong-origin-moves-stop.md), in 2 of 2 runs each.
- **Symptom:** A stop ended on other track when the operator passed the first source after a change had replaced the origin, or the edited source
  when the moved track had 40 of 72 blocks. The manual names the right file in both cases.
- **Cause:** A majority of equal positions suffices, in any layout that the cluster has had.
- **Fix:** Every block of the current layout must agree with the source. [The decision](../layout-successions.md) has the options.
- **Test:** `an_edited_source_supplies_no_origin_if_the_moved_track_has_most_blocks` in `crates/layout-import/tests/reimport.rs` was an expected failure. `only_the_source_of_the_current_layout_supplies_the_origin` is new.
