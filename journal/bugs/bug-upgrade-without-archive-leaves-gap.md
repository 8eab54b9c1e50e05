# An upgrade without an archive left a gap in the audit log

- **Found by:** A model tester.
- **Symptom:** With `max_mib = 0` or a failed archive on all replicas, a running observer lost the last 3 to 53 batches before an upgrade.
- **Cause:** An inactive archive states the greatest height, so that pruning does not wait for it. The export took that for archived batches, and passed none to the next release.
- **Fix:** The export counts an inactive archive as empty.
- **Test:** `an_observer_gets_the_last_batches_of_a_release_from_replicas_without_an_archive` in `crates/cli/tests/upgrade.rs`.
- **Cost:** The record of such an upgrade has the batches since the last stable checkpoint. The outgoing release exports them, so an upgrade from 0.4.0 still needs an archive.
