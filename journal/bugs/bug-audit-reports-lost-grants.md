# A journey listed grants that a recovery had lost

- **Found by** a model tester.
- **Symptom:** Two trains appeared in one block, with status 0.
- **Cause:** No replay compared its heights with the end that the newest manifest keeps.
- **Fix:** Merged queries omit lost batches and discarded epochs, and warn. `--epoch` prints them with `is_lost`. Omitting them everywhere was rejected, because trains did get those permissions. Marking them everywhere was rejected, because programs ignore unknown fields.
- **Test:** `the_batches_that_the_newest_epoch_has_not_kept_are_lost`, `a_journey_has_the_grants_that_a_recovery_lost_only_with_their_epoch`.
- **Cost:** None.
