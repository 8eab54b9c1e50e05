# `recover` failed on data of an earlier release with an audit log

- **Found by:** A model tester, on processes, in a recovery from data of 1e265c6 without an upgrade.
- **Symptom:** `the batch at height=239 has version 1, but the state has a later one`, whenever the survivors' batches continued the audit log's end.
- **Cause:** The state at that end was converted to the current version before those batches were executed.
- **Fix:** Only the last state is converted.
- **Test:** `check_recovery` in `cli/tests/stored_format.rs`, for each format version.
