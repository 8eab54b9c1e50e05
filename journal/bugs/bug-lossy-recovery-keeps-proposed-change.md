# A lossy recovery kept proposals of changes

- **Found by:** a model tester.
- **Symptom:** After a recovery from 2 survivors, one dispatcher's confirmation applied a change that had been proposed in the old epoch.
- **Cause:** Recovery deleted the proposals of the movement-authority state, but not those of the change log.
- **Fix:** It deletes both whenever batches may be lost.
- **Test:** `a_proposed_change_is_withdrawn_if_batches_may_be_lost` in `crates/server/src/disaster_recovery/tests/losses.rs`.
- **Cost:** Such a change must be proposed again.
