# Wrong clocks in a discarded epoch made incomplete audit answers exit 0

- **Found by:** A model tester, in 2 of 2 runs.
- **Symptom:** Epoch 1 ran 1 hour behind. Epoch 2 discarded it, and kept an unrecorded grant of epoch 0. Queries of epoch 0 omitted it, and exited 0.
- **Cause:** Audit inferred from batch times which epoch a genesis continues. Two earlier fixes had only refined that inference.
- **Fix:** `recover` writes each continued epoch and its last batch to the cluster file, and the observer copies them to `EPOCH.ancestors`.
- **Test:** `the_missing_end_is_exact_in_every_history_of_epochs_with_slow_clocks`, over 384 histories.
- **Second fix:** The inference had remained for an epoch without that file. Now each segment has [the manifest](../recovery-manifest.md). An older epoch
  is traced only by the digest of a recorded batch, and otherwise makes the query incomplete: `slow_clocks_hide_no_kept_batches_without_recorded_ancestors`.
- **Cost:** After two recoveries by 8392d80 or earlier, an open-ended query of the first epoch can exit 1 although the log is complete.
