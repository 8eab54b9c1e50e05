# Audit listed only a part of the missing end

- **Found by:** A model tester, in 2 of 2 runs.
- **Symptom:** Epoch 1 kept epoch 0 up to height 13, and epoch 2 kept it up to 24. `audit verify` listed heights 8 to 13.
- **Cause:** It took the first later epoch with a gap.
- **Fix:** It takes the greatest height.
- **Test:** `the_missing_end_is_exact_in_every_history_of_epochs_with_slow_clocks`.
- **Cost:** None.
