# A stop of diverted track was reported as complete

- **Found by** a model tester. A diversion of equal length had replaced `B2`. `stop B2` from older files stopped the diversion, and exited with 0.
- **Cause.** The console compared only ends and lengths, while the replicas also compare the course.
- **Fix.** Both use one definition, so the stop says `INCOMPLETE`.
- **Test.** `a_stop_that_names_diverted_track_is_incomplete` in `crates/cli/tests/dispatch_changes.rs`.
- **Cost.** So does a stop by the old name of a block that was split on a curve, although it covers all of that block.
