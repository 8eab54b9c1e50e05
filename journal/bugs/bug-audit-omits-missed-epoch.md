# The audit log hid an epoch that the observer had missed

- **Found by** a model tester.
- **Symptom:** With epochs 0 and 2 in the log, `verify` and `journey` exited with 0.
- **Cause:** Each epoch looked only for its own missing start and end.
- **Fix:** Each ancestor in a manifest that has no segment, although an earlier epoch has, is a gap, also in the metric. A query of the present also fails if the log has a later epoch that the cluster file does not prove.
- **Test:** `an_epoch_without_segments_between_recorded_ones_is_a_gap`, `machines_that_were_down_catch_up_with_two_recoveries_and_new_recovery_keys`.
- **Cost:** A query with an earlier epoch's cluster file and no manifest needs `--epoch` or an end.
