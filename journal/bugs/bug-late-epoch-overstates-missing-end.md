# Audit listed recorded batches of later epochs as the missing end of epoch 0

- **Found by:** A model tester, partly as a regression of [an earlier fix](bug-verify-understates-missing-end.md).
- **Symptom:** An earlier version began epoch 1, and the log of epoch 2 started at a checkpoint. `verify` listed heights 7 to 142 instead of 7 to 14.
  It also listed heights after a complete log, although the `.ancestors` file of epoch 2 named epoch 1.
- **Cause:** That checkpoint counted as a batch of epoch 0. Ancestors that did not reach back to the queried epoch were ignored.
- **Fix:** Such ancestors defer to their oldest epoch. A checkpoint after another recorded epoch only bounds what its epoch may have kept. The invariant:
  each kept batch is in the listed range, or `verify` names an epoch whose start is not recorded. The range exceeds the kept batches only up to a first
  segment to which no recorded later epoch leads. It is exact if the log shows how each epoch began.
- **Test:** `no_mix_of_versions_and_partial_logs_hides_kept_batches_or_lists_recorded_ones` checks 6,144 histories of 3 recoveries: each parent,
  both versions, and full, early, late and absent logs.
- **Cost:** An epoch with neither ancestors nor a recorded genesis may have discarded the epochs before it. That is ambiguous, so their queries
  without an end still exit 1. The message names the epoch instead of heights.
