# A restore took seconds at the quota of restrictions

- **Found by:** A model tester.
- **Symptom:** With 3,072 speed limits of 4,096 blocks each, a train waited over 4 s in an upgrade.
- **Cause:** Each implementation rebuilt its index by one ordered insertion per restriction and block, or word.
- **Fix:** Each builds it in bulk, from sorted entries. One quota took `tables` 3.7 s of processor time, and now takes 0.24 s.
- **Test:** `restrictions_are_indexed_in_bulk`.
- **Cost:** A second way to build each index. The vectors run with a restore before every input, which compares the two.
