# A recovery installed a key that the discarded epoch had replaced

- **Found by:** A model tester, in [the fix for a discarded epoch's changes](bug-discarded-epoch-loses-signed-changes.md).
- **Symptom:** Epoch 0 gave a replica key A, and a recovery lost that. Epoch 1 gave it B, and then A. A recovery that discarded epoch 1 installed B.
- **Cause:** The lost replacements were repeated in order, and the second A was skipped because a key cannot be installed twice.
- **Fix:** A replica keeps its current key if a later link installs that key again.
- **Test:** `a_key_that_a_discarded_epoch_replaced_with_the_current_one_is_not_installed`. The tester's script and its control hold.
- **Cost:** The new epoch did not record B as used, until [a later fix](bug-recovery-forgets-skipped-key.md).
