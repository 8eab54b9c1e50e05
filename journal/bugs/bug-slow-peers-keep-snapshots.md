# Three slow disks made the other replicas keep every snapshot

- **Found by:** A model tester.
- **Symptom:** With 112 MB of state and syncs of 8 ms on 3 replicas, the 4 others gained 50 GB of snapshot files an hour, without an alarm.
- **Cause:** Pacing wrote a snapshot at 4 MiB/s, so the fifth vote came after the fast replicas had dropped that image. Files were deleted only below a stable checkpoint.
- **Fix:** A file is deleted with its image. A replica also keeps the older checkpoint that slow ones prefer, and its votes. The gaps within a snapshot take 4 s in all.
- **Test:** `replicas_prune_although_three_peers_save_snapshots_slowly`, and `the_syncs_within_a_file_share_its_gaps` in `storage/src/pacer.rs`.
- **Cost:** One more image in memory while checkpoints lag. On a slow disk, the syncs of a snapshot above 16 MiB are closer together. What that costs the log was not measured.
