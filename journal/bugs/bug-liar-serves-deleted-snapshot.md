# One liar kept a replica on a deleted snapshot

- **Found by:** A model tester.
- **Symptom:** A replica was paused during a transfer of 12 MiB. A liar then sent it one true chunk every 70 ms, and nothing was answered for 14 s.
- **Cause:** A chunk from any peer counted as progress. The correct peers' empty chunks meant both "over budget" and "deleted", and were ignored.
- **Fix:** A replica that lacks the snapshot answers with an empty manifest. Once all but 2 sources do, the transfer moves to the newest certified checkpoint. Observers follow the same rule.
- **Test:** `liar_cannot_keep_a_replica_on_a_deleted_snapshot`.
- **Cost:** A transfer that only 2 correct peers serve starts again at the next checkpoint, if 2 liars also state that they lack it.
