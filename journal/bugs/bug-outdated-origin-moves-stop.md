# `--origin-from` can still accept a wrong source (open)

- **Found by:** A model tester, in [the first check](bug-wrong-origin-moves-stop.md), in 2 of 2 runs each.
- **Symptom:** A stop ended on other track when the operator passed the first source after a change had replaced the origin, or the edited source
  when the moved track had 40 of 72 blocks. The manual names the right file in both cases.
- **Cause:** A majority of equal positions suffices, in any layout that the cluster has had.
- **Why it stays open:** No check is complete, because tracks that all move alike give equal positions. Requiring all positions, and ignoring layouts from before a change that
  retired every block, would refuse both of these files. That was not tried, and could refuse the right source where the earlier importer placed a boundary differently.
- **Test:** `an_edited_source_supplies_no_origin_if_the_moved_track_has_most_blocks` in `crates/layout-import/tests/reimport.rs`, an expected failure.
