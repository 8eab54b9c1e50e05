# A recovery kept a key that one discarded epoch replaced and another repeated

- **Found by:** A model tester, in 2 of 2 runs.
- **Symptom:** Epoch 1 inherited key A and replaced it with B. Epoch 2 lost both and repeated A. A recovery that discarded both epochs kept A.
- **Cause:** Whether a key may have been replaced was decided for each installation, so the repetition ranked highest.
- **Fix:** It is decided for the key, over all its installations.
- **Test:** `a_key_stays_replaced_if_a_later_discarded_epoch_repeats_its_installation` failed before. The tester's script and its control hold.
- **Cost:** None.
