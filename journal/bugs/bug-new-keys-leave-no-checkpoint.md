# Two key replacements left no certified checkpoint

- **Found by:** A model tester.
- **Symptom:** After two replacements within one checkpoint interval, and two crashes, a returning fifth replica never caught up.
- **Cause:** A vote had to verify under the key of the checkpoint's tick, so a replica with a newer key neither voted for its snapshot nor served it.
- **Fix:** It votes with its current key, and its link vouches for the vote. Only votes that verify at the checkpoint's tick allow pruning, are logged, or go to observers.
- **Test:** `replicas_with_new_keys_certify_an_older_checkpoint` in `schedules/changes.rs`. Each key proposal now causes a checkpoint, so the test has 2 returning replicas, which need the one newer key.
- **Cost:** None measured.
