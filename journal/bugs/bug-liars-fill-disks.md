# Two liars filled the disks of all correct replicas

- **Found by:** A model tester.
- **Symptom:** With one replica down, 2 liars padded their sets and withheld their checkpoint votes. Each log grew by 30 GB an hour, and the replicas could not start on their full disks.
- **Cause:** Only the bytes of batches stopped ordering, and padding never enters a batch.
- **Fix:** The log's records count too, also those found at a start. At the limit a replica neither signs nor logs further ticks, until a checkpoint is stable.
  [resource-bounds](../resource-bounds.md) has the options, and four related gaps that reading found: frozen batch time, the archive, ticks in memory, and relayed results.
- **Test:** The first four in `simulator/tests/schedules/exhaustion.rs`, the simulator's check `disk_use`, `checkpoints_continue_while_batch_time_stands_still`,
  and `a_peer_cannot_have_more_results_copied_than_its_budget`.
- **Cost:** Without stable checkpoints ordering stops sooner, by calculation after about 3 instead of 9 minutes at 1x. `VumaraCheckpointsStalled` therefore fires after 2.5 instead of 7 minutes.
  An interval of over 4,096 ticks gets further checkpoints.
