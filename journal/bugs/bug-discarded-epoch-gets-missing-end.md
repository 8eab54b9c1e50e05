# The complete log of a discarded epoch was reported as incomplete

- **Found by:** A model tester, in 2 of 2 runs.
- **Symptom:** Epoch 1 ended at height 10. Epoch 2 continued epoch 0 at height 60, and audit listed heights 11 to 60 as missing from epoch 1.
- **Cause:** A genesis from an earlier epoch counted as a successor.
- **Fix:** [Recorded ancestors](bug-slow-clocks-hide-missing-end.md). Comparing times instead would hide batches after a clock stepped back.
- **Test:** `a_discarded_epoch_lacks_no_batches_of_its_predecessor`.
- **Cost:** None. Without recorded ancestors such a query still exits 1.
