# A recovery keeps a replaced key if its repetition has a higher number

- **Found by:** A model tester, in [the fix for a repeated key](bug-inherited-key-revived.md), in 2 of 2 runs.
- **Symptom:** Epoch 1 replaced key A with B. Epoch 2 lost both, made two other changes, and installed A again. A third recovery that discarded both kept A, and retired B.
- **Cause:** `recover` infers from the change numbers that epoch 2 may have inherited B and replaced it. Both keys then rank alike, and the newest wins.
- **Fix:** [All 7 replicas get new keys](../recovery-manifest.md), so none is chosen.
- **Test:** `no_key_of_a_discarded_epoch_stays_valid`.
