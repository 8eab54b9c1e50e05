# `audit verify` refused a log after a power loss

- **Found by** a model's code review.
- **Symptom:** With a zeroed sector after the last sync, `verify` and every query that read that far exited with 1, until an observer had
  restarted on the log.
- **Cause:** Only a record that was too short counted as interrupted.
- **Fix:** A damaged record above the synced length of the newest segment ends the log, if a zeroed sector follows. `verify` reports the bytes
  as not verified. Any other damage is still an error.
- **Test:** `verifies_up_to_a_zeroed_sector_only_if_that_was_not_synced`.
- **Cost:** Zeroing the unsynced end is not an error. Truncating it never was.
