# `recover` could count a replica as intact before it had caught up with its lost votes

- **Found by:** A model, by reading. It was shown only with constructed data directories.
- **Symptom:** A log counted among the 3 intact ones, although it had neither votes nor final batches for the ticks up to its `floor_tick`.
- **Cause:** Only the record of a lost history made a log `partial`, and a stable checkpoint prunes that record.
- **Fix:** A log is also `partial` until it has a final batch at or above its floor.
- **Test:** `a_rejoined_replica_is_intact_only_once_its_final_batches_cover_its_lost_votes`.
- **Cost:** A replica stays `partial` until that pruning: about 29 s after it was ready, in 1 run on an idle cluster. That errs towards a refusal.
