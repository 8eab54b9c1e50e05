# `recover` accepted data directories that no replica had run on

- **Found by:** a model tester.
- **Symptom:** Given the unused output of `init`, `recover` listed 7 intact logs and began the epoch at height 0, without a warning.
- **Cause:** An empty log counted as intact, and 3 intact logs need no certificate.
- **Fix:** An empty log is not intact. Such directories alone are refused, and they add nothing to the count of intact survivors.
- **Test:** `unused_data_directories_are_not_intact_survivors` in `crates/server/src/disaster_recovery/tests/losses.rs`.
- **Cost:** A replica that never started does not count towards the 3 intact survivors.
- **A second way,** found by reading: 3 directories on which replicas had started, without a quorum, still began the epoch at its old genesis. A recovery
  that finds no batch now needs `--accept-data-loss`. Test: `directories_that_decided_nothing_are_refused_unless_the_loss_is_accepted`.
