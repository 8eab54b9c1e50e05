# Wrong clocks in a discarded epoch made incomplete audit answers exit 0

- **Found by:** A model tester, in 2 of 2 runs.
- **Symptom:** Epoch 1 ran 1 hour behind. Epoch 2 discarded it, and kept an unrecorded grant of epoch 0. Queries of epoch 0 omitted it, and exited 0.
- **Cause:** Audit inferred from batch times which epoch a genesis continues. Two earlier fixes had only refined that inference.
- **Fix:** `recover` writes each continued epoch and its last batch to the cluster file, and the observer copies them to `EPOCH.ancestors`.
- **Test:** `the_missing_end_is_exact_in_every_history_of_epochs_with_slow_clocks`, over 384 histories.
- **Cost:** A new field and a new file. The inference, which trusts the clocks, remains for an epoch that an earlier version began or whose file is lost.
  The expected failure is `slow_clocks_hide_no_kept_batches_without_recorded_ancestors`. Without the inference, complete logs of such epochs
  [count as incomplete](bug-skipped-epoch-invents-missing-end.md). Distrusting only disputed times is not yet tried.
