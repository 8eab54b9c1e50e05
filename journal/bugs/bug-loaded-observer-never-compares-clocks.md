# Under load the observer never compared clocks

- **Found by** a model tester.
- **Symptom:** With periods above 128 KiB, labels 60 s behind were not disputed, and an open dispute never ended.
- **Cause:** Every large response counted as a backlog, in which an old label proves nothing.
- **Fix:** A run is also current if 3 responses since the previous run had no later batch, the last of them within a second.
- **Test:** `compares_the_labels_of_large_runs_with_its_clock`.
- **Cost:** None.
