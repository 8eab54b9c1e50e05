# A skipped or discarded epoch made audit report missing batches that never existed

- **Found by:** A model tester, as a regression of [an earlier fix](bug-discarded-epoch-hides-missing-end.md).
- **Symptom:** Epoch 3 continued epoch 1. For the complete log of epoch 0, `audit verify` listed batches of epoch 1 as missing, and
  `export` and `holder` exited 1.
- **Cause:** A genesis was compared only with the first batch of the epoch whose number was one lower.
- **Fix:** It is compared with the first batch of every recorded epoch in between.
- **Test:** `a_skipped_or_discarded_epoch_adds_no_missing_batches_to_an_earlier_one`.
- **Cost:** An epoch without a segment counted as skipped, until [a later fix](bug-unrecorded-epoch-hides-missing-end.md).
