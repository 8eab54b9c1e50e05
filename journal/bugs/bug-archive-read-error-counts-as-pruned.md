# A transient I/O error of the archive was answered as "pruned"

- **Found by:** A model tester, by reading. It was reproduced in unit tests only.
- **Symptom:** A replica that could not open, read or list its archive said that it had pruned the batch. 3 such answers let an observer record a permanent gap.
- **Cause:** `Archive::read_batches` returned `None` for every error, a failed read within a file counted as damage or as its end, and any failed listing ended the wait for it.
- **Fix:** After an error of the operating system, other than a missing file or directory, the request fails as if the replica were down. Errors that last 30 s
  count as permanent, or unreadable archives would keep an observer from ever resuming.
- **Test:** `an_unreadable_batch_counts_as_pruned_only_after_a_timeout` and `a_failed_listing_is_awaited_until_a_timeout`.
- **Cost:** With 5 permanently unreadable archives, an observer resumes 30 s later.
- **Limit:** If 3 other replicas have really pruned the batch, the observer waits for this one as for any that is down: for 3 attempts.
