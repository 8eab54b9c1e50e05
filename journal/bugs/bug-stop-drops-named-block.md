# A stop exited with 0 although it missed a named block

- **Found by** a model tester.
- **Symptom:** one change removed `B2`, and another restored its track as `X2`. On a console with older files, `stop B0 B2` stopped only
  `B0` and exited with 0.
- **Cause:** the replicas drop a retired block without successors, and the console checked its names again only after a refusal.
- **Fix:** after the stop, the console follows the blocks of each selector that no longer matches through the changes. Unless every
  replacement is complete, it says `INCOMPLETE` and exits with 3. The other blocks stay stopped.
- **Test:** `a_stop_that_names_removed_track_is_incomplete` in `crates/cli/tests/dispatch_changes.rs`.
- **Cost:** for each such selector, the console rebuilds the earlier layouts after the stop is sent.
