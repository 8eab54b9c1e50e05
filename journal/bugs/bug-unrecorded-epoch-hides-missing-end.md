# An epoch without a segment made incomplete audit answers exit 0

- **Found by:** A model, by reading [an earlier fix](bug-skipped-epoch-invents-missing-end.md).
- **Symptom:** An unrecorded epoch 2 discarded epoch 1, and kept more batches of epoch 0. The log had epoch 3, but queries of epoch 0 exited 0.
- **Cause:** An epoch without a segment counted as skipped.
- **Fix:** [Recorded ancestors](bug-slow-clocks-hide-missing-end.md) tell the two apart. Without them, a query without an end is incomplete,
  unless the log has the batch that the later genesis continues.
- **Test:** `no_history_of_epochs_without_recorded_ancestors_hides_kept_batches` checks all 384 histories of 3 recoveries.
- **Cost:** Without recorded ancestors, a skipped number can make a query of a complete log exit 1. The message names that epoch.
