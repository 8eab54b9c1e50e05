# Batches missed at the start of an epoch were no gap

- **Found by** a model tester.
- **Symptom:** An observer was down while an epoch began, for longer than the archives reach. `audit verify` exited with 0, and no alert
  fired.
- **Cause:** A gap needed an earlier segment of the same epoch.
- **Fix:** Retention deletes the oldest segments first, so a segment of an earlier epoch proves that the start was missed. The observer and
  the queries then report a gap from the genesis.
- **Test:** `reports_a_gap_at_the_start_of_a_later_epoch`.
- **Cost:** None.
