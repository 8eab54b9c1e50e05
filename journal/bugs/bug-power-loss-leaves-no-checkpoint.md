# A power loss left no checkpoint with 3 votes

- **Found by:** A model tester.
- **Symptom:** Power failed when 2 of 4 replicas had written a new snapshot. A needed fifth replica never caught up.
- **Cause:** A start loaded only the newest snapshot, so the stable one lost its votes. A running replica also dropped it once it had 3 newer ones.
- **Fix:** A replica votes for, and serves, its stable snapshot and its 3 newest, also after a start.
- **Test:** `restarted_replicas_also_vote_for_their_stable_snapshot` in `schedules/state_transfer.rs`.
- **Cost:** A start reads up to 3 more snapshots, and normally none. A replica holds up to 4 instead of 3.
