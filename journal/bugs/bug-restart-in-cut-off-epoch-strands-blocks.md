# A train that restarted in a cut-off epoch kept blocks in the recovered one

- **Found by:** A model tester.
- **Symptom:** The old epoch showed no block, so the train left the area for good. The recovery had lost its release.
- **Cause:** Both clients checked an area's epoch only after their first request to it.
- **Fix:** The checks begin with the session.
- **Test:** `train_that_restarts_in_a_cut_off_epoch_releases_its_block_in_the_recovered_one`, and the restarted case of `test_train_that_has_left_an_area_repeats_the_release_that_its_recovery_has_lost`.
- **Cost:** Each network client checks every area, not only those that it has used: in Rust one connection per 10 s and area, and in Python 7 per minute.
