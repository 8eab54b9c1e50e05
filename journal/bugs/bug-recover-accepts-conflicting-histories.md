# `recover` accepted conflicting histories if the audit log's was the longer one

- **Found by** a model tester, in 2 of 2 runs.
- **Symptom:** All data directories returned to copies while the observer was down, and the cluster granted a block to another train. Given
  those directories and the log, `recover` exited with 0 and took the log's history. The later grant and a certified closure were gone.
- **Cause:** Only finalizations between the chosen snapshot and the chosen tip were compared. The log's end counts as a snapshot, so everything
  below it was ignored. Likewise, a survivor from another history was ignored if it ended below another survivor's snapshot.
- **Fix:** `conflicts.rs` collects every batch that has a valid finalization or that 3 replicas logged as final, and their ancestors. It adds the
  log's last segment, and the same heights from older segments. Ticks and heights must then both ascend strictly. Damage in an older segment
  only hides batches, so it refuses no recovery.
- **Test:** `crates/server/src/disaster_recovery/tests/conflicts.rs`.
- **Cost:** Each stored finalization is verified once, and the segments at a lagging survivor's heights are read. If the survivors have pruned
  every height that the log has, no input relates the two, as for a fork within a gap. The survivors' history is then taken, with the warning
  about the batches that the log lacks.
