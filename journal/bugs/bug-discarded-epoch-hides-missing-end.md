# A discarded epoch made incomplete audit answers exit 0

- **Found by:** A model tester, in 2 of 2 runs.
- **Symptom:** Epoch 1 began at the end of the audit log. Epoch 2 discarded it, and kept a grant of epoch 0 that the observer had missed.
  `audit export` and `audit holder` for epoch 0 omitted the grant and exited 0.
- **Cause:** The end of an epoch was taken only from the first later segment.
- **Fix:** The first segment of every later epoch counts, unless it starts at a genesis that is not older than the first recorded batch of the epoch before it.
- **Test:** `a_discarded_epoch_hides_no_batches_that_its_successor_kept`.
- **Cost:** If the observer missed the genesis of a later epoch, the log cannot tell which epoch that continues, and a query without an end is
  incomplete. The comparison uses batch times, because the log records no parent epoch.
