# An upgrade confirmed the paths that an earlier recovery had restored

- **Found by:** A model tester, by reading. A model reproduced it with the 0.4.0 program.
- **Symptom:** After `recover --accept-data-loss` under 0.4.0 and an upgrade, `stop-train` exited with 0 and counted the restored path as the train's position.
- **Cause:** The conversion left `unconfirmed_trains` empty. Fences and `fence_duration_ms` are fields of version 4, so they were not lost.
- **Fix:** If `next_serial` has an epoch above 0, the conversion marks every registered train.
- **Test:** `registered_train_of_a_recovered_version_4_state_is_unconfirmed_until_its_next_request` in `crates/execution/tests/replica/time.rs`.
- **Cost:** Version 4 records no loss, so a train also counts as unconfirmed after a recovery without one, from the upgrade until its next request.
- **Not covered:** A recovery from before 0.4.0 leaves no epoch in the state. The cluster's epoch would show it, but then the conversion no longer depends on the state alone, and `version_4_ignores_later_inputs_and_converts_like_an_export` failed.
- **Not changed:** `export_snapshot` of a recovered version 4 image marks no train, and so differs from the conversion. It cannot find the snapshot in the image without the initial roster. By reading, this release exports version 4 as version 5 only in a trial,
  since a later upgrade is confirmed in batches of version 5. A later release that converts version 4 in `import_snapshot` must mark the trains there.
