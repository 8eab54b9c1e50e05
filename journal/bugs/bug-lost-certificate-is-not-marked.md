# `verify-certificate` did not mark an answer that a recovery had lost

- **Found by:** A model tester, by reading.
- **Symptom:** With the old cluster file and a log that has the recovery, a lost order's certificate was printed like one whose order is in force.
- **Cause:** The command read only key replacements from the log.
- **Fix:** It compares the height with the last one that the later epochs have kept, as the other queries do, and adds `is_lost` and a warning. The status stays 0, since the certificate is genuine.
- **Test:** `a_certificate_of_a_lost_batch_is_marked` in `crates/cli/tests/recover.rs`.
- **Cost:** None.
