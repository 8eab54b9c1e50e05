# A replica with slow execution fetched one snapshot after another

- **Found by:** A model's code review, in a test whose limit had been removed.
- **Symptom:** 7 transfers in 3 s, with a checkpoint every 200 ms.
- **Cause:** A replica fetches a snapshot whenever that seems faster than executing its backlog, and assumed 10 MB/s. Each transfer leaves a new backlog.
- **Fix:** After a transfer it waits 4 times as long as that took, unless it lacks batches, has an alarm, or ordering waits for its execution.
  The factor is a choice: the test passes with 3, 4, 5 and 7, and has 4 transfers with 2.
- **Test:** `slow_replica_transfers_at_most_one_snapshot_a_second`, unchanged.
- **Cost:** A replica that cannot keep up lags further between transfers, and answers with its peers' results meanwhile.
- **Second cause:** The pause was only relative, and a transfer's duration depends on how much of the running batch it waits for. So 3 of 9 seeds had 4 transfers,
  about 525 ms apart. Optional transfers now also start at least 1 s apart.
