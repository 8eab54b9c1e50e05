# Pacing a fetched snapshot stopped ordering

- **Found by:** A model tester.
- **Symptom:** With 47 MB of state and syncs of 8 ms, a cluster of 5 stopped for 11 to 23 s, about 17 s after one of them had fetched a snapshot.
- **Cause:** That replica signs no period until the snapshot is saved. It first finished two outdated ones of its own, all at 4 MiB/s, while the 2,048 ticks without a certificate ran out.
- **Fix:** A fetched snapshot is saved next, replaces the checkpoints up to its height, and suspends pacing, also for the write in progress.
- **Test:** `fetched_snapshot_is_saved_first_and_replaces_the_jobs_up_to_its_height`, and `a_gap_delays_no_sync_while_pacing_is_suspended` in `storage/src/pacer.rs`.
- **Cost:** On a disk with few operations a second, the replica's votes can be late while it saves that snapshot.
