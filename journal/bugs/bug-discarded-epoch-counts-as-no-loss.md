# A recovery that discarded a later epoch counted as lossless

- **Found by** a model tester, in 2 of 2 runs for each symptom.
- **Symptom:** `recover --accept-data-loss` from 3 intact directories of epoch 0 discarded epoch 1 without a warning. A passage that epoch 1 had
  withdrawn granted an occupied block, a key that it had replaced voted again, and the printed wait ignored its longer `permission_lifetime_ms`.
- **Cause:** The discarded epoch was no `DataLoss`. Its links were verified against the old epoch, and so were ignored.
- **Fix:** Any epoch between the old and the new one is a loss, also one that only `--epoch` skips. Links of later epochs, from data directories
  and the audit log, are verified in order from the old epoch's last keys, and are then treated like lost changes. A link without valid
  signatures is never repeated, because one faulty directory could otherwise install keys. It gets a warning.
- **Tests:** `a_recovery_that_discards_or_skips_an_epoch_may_have_lost_batches` and `a_discarded_epoch_keeps_its_signed_key_replacements_and_lifetimes`.
- **Cost:** Dispatchers must repeat permits also if the skipped epoch never answered. The moves that an earlier `recover --address` made are
  unsigned, so the operator repeats them. A change that the discarded epoch had applied but not published is still lost.
