# A recovery dropped a key replacement if a discarded epoch had repeated the one before it

- **Found by:** A model tester, as a regression of [an earlier fix](bug-recovery-revives-key-of-discarded-epoch.md).
- **Symptom:** Epoch 0 installed key A and then B, and a recovery lost both. Epoch 1 repeated only A. A recovery that discarded it installed A.
- **Cause:** The second A counted as a replacement of B, although epoch 1 never had B.
- **Fix:** A link always applies if it is of the old epoch, or if its own epoch installed the current key before it.
- **Test:** `a_key_stays_replaced_if_a_discarded_epoch_repeated_only_its_installation`.
- **Cost:** None.
