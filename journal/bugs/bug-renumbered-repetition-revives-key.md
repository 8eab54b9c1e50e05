# A recovery keeps a replaced key if its repetition has a higher number (open)

- **Found by:** A model tester, in [the fix for a repeated key](bug-inherited-key-revived.md), in 2 of 2 runs.
- **Symptom:** Epoch 1 replaced key A with B. Epoch 2 lost both, made two other changes, and installed A again. A third recovery that discarded both kept A, and retired B.
- **Cause:** `recover` infers from the change numbers that epoch 2 may have inherited B and replaced it. Both keys then rank alike, and the newest wins.
- **Not fixed.** The links of epoch 2 show that it did not inherit B. Using them was not tried.
- **Test:** `a_key_stays_replaced_if_its_repetition_has_a_higher_number` in `crates/server/src/disaster_recovery/tests/inheritance.rs`, an expected failure.
