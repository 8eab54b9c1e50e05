# `audit export --train` omitted a registration that this train obstructed

- **Found by** a model tester, in 2 of 2 runs.
- **Symptom:** Train 1's `Register` was refused with `BlockHeld { holder: 0 }`, and `export --train 0` lacked it.
- **Cause:** The filter took the holder only from an accepted request that ends `Obstructed`.
- **Fix:** It also takes it from `BlockHeld`, the only other reply to a train that names one.
- **Test:** `exports_a_registration_that_the_train_obstructed`.
- **Cost:** None.
