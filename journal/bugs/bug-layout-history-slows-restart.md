# Every layout change lengthened each replica's start

- **Found by** a model tester. After 365 changes of a layout of 60,000 blocks, the first answer after a restart took 3.5 to 4.5 s.
- **Cause.** A restore built the whole layout once per change, to learn which blocks had replaced which.
- **Fix.** It edits one list of blocks, and counts the links at each boundary, so a change costs only its own size.
- **Test.** `no_sequence_of_changes_takes_a_restriction_from_its_track` in crates/change/src/restrictions/tests.rs compares the result with that of the
  single changes. `a_long_history_is_listed_without_building_its_layouts` in crates/layout/tests/change.rs has 30,000 changes.
- **Cost.** None.
