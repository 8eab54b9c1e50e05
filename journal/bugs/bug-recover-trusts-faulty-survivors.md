# `recover` lost a certified closure without a warning

- **Found by:** A model tester, on processes.
- **Symptom:** Of 4 surviving disks, 2 had lagged and 2 had reverted to an earlier state. `recover` exited with 0, and kept every permit.
- **Cause:** It took 3 intact logs as proof of completeness. Any 3 include one of a batch's 5 voters, but that one may be faulty.
- **Fix:** Only 5 intact logs are proof. With fewer, it takes the precautions for lost answers, and says so. It does not refuse 3 or 4, because
  every recovery from 3 lost disks would then need `--accept-data-loss`, which also accepts proven losses.
- **Test:** `a_proposed_change_is_withdrawn_if_batches_may_be_lost`, `a_closure_that_2_reverted_disks_hide_is_reported_as_possibly_lost`.

**No fix for the loss itself.** Five replicas finalize a batch. If three of them are lost and two have reverted, the 3 or 4 surviving logs are byte for byte those of a history without that batch.
So no function of them restores it, and refusing would refuse every recovery from the loss of 3 disks. Only a quorum of 6 would leave a correct witness, and it would halt with 2 crashes.
An audit log narrows the loss to its lag. Expected failure: `three_intact_logs_keep_a_closure_that_two_of_them_hide`.
