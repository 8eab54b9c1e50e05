# A change ended a restriction that no dispatcher had named

- **Found by:** A model tester.
- **Symptom:** A restriction on removed track that was imposed during the last pass of `change confirm`, or during its upload, did not pass to the added track, and nobody was asked.
- **Cause:** Only the console compared the restrictions, before the change was ordered.
- **Fix:** The console sends `ProposeCheckedChange`, with the serial number below which it has seen every restriction. The replicas refuse the change if a later one covers removed track. The format of changes stays as it is.
- **Test:** `a_change_is_refused_if_it_ends_a_restriction_that_its_console_has_not_seen`, and `scan_leaves_a_restriction_that_is_imposed_during_its_last_pass_to_the_replicas`.
- **Cost:** One more export of the state in such a change. Replicas of 0.4.0 do not answer the new command, so upgrade them before the consoles. A program that calls `propose_change` still names no restriction.
