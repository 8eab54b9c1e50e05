# `backup` said "Saved audit" although the log was gone

- **Found by:** A model tester, by reading.
- **Symptom:** With the log's volume unmounted, an update exited with 0. A restore worked, but gave only the segments of the previous update.
- **Cause:** The message lists what the backup holds, and a source without segments was no fault.
- **Fix:** If the backup has segments and the source has none, the update saves the rest, names the log, and exits with 1.
- **Test:** `a_saved_audit_log_is_only_extended` in `crates/cli/tests/backup_updates.rs`. It had expected status 0 there.
- **Limit:** A missing log directory beside `provisioning.key` is no fault. A second model tester showed that every update there failed after the manual's recovery.
- **Cost:** None.
