# The console printed "Imposed" for a stop that omitted named track

- **Found by** a model tester.
- **Symptom.** One change shortened `B3`, and another restored the rest as `X3`. `dispatch stop B3` from older files exited with 0, and did not stop `X3`.
- **Cause.** Successors pass only between the blocks of one change. The console checked only names that matched nothing any more.
- **Fix.** The stop still goes out at once. The console then compares its own layout directly with the current one (`layout/src/mapping.rs`), and
  stops every block that can be the track of a retired one in a further restriction.
- **What failed.** Making each `PartlyImposed` stop `INCOMPLETE` stopped nothing more, and failed stops that covered every live block.
- **Tests.** `tests/cases/console_hides_partly_imposed.py`, `a_stop_covers_track_that_one_change_removed_and_another_restored` in
  `crates/cli/tests/dispatch_changes.rs`, and `a_mapping_finds_all_track_of_a_block_after_any_sequence_of_changes` in
  `crates/change/src/restrictions/tests.rs`, which knows the true track in 3,000 random sequences.
- **Cost.** Such a stop can also cover new blocks that are connected to its track.
