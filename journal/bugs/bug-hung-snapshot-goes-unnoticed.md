# A replica whose snapshot write hung stayed ready, and never pruned

- **Found by:** A model's code review.
- **Symptom:** By reading the code: the log and the batches in memory grow without bound. At 128 MiB or more the replica stops signing, but stays ready.
  An implementation that hangs in a batch has the same effect on memory.
- **Cause:** Only the log's syncs had a timeout, and pruning needs the replica's own snapshot.
- **Fix:** The process exits if the execution or the snapshot thread makes no progress for 120 s. A pause of the whole process does not count.
- **Test:** `a_snapshot_or_a_batch_that_hangs_fails_the_replica` in `crates/server/src/status/tests.rs`, in virtual time.
- **Cost:** A disk that needs over 120 s for one round of snapshots costs a restart.
