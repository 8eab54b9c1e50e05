# Finality votes of successive liars halted the cluster for good

- **Found by:** A model tester.
- **Symptom:** Five replicas, at most 2 at a time, each voted for a batch that did not exist. All 7 logged the certificate, and waited for that batch also after restarts.
- **Cause:** The [same](bug-successive-checkpoint-votes.md) as for checkpoints.
- **Fix:** Votes for a batch that the replica does not hold count only while they are live. Votes for one that it holds count at once, as before.
- **Test:** `finality_votes_of_successive_liars_prove_nothing`, and `schedules/successive_liars.rs`.
- **Cost:** A replica that is behind forms a certificate up to one heartbeat, 10 ms, later. A log that already holds a forged certificate is not repaired.
