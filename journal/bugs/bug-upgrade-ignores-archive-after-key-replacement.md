# An upgrade ignored archive files that a replaced replica had signed

- **Found by:** a model tester.
- **Symptom:** After a key replacement and an upgrade from 8392d80, replicas ignored their own archive files as another cluster's. An observer that was behind got a gap.
- **Cause:** The archive verified a file's first finalization with the initial keys.
- **Fix:** It takes the replica's key schedule. The follower service gets the initial cluster too, but reads only its identifier and epoch.
- **Test:** `adopts_files_from_before_and_after_a_key_replacement` in `crates/server/src/archive/tests.rs`.
- **Cost:** No format or protocol changes.
