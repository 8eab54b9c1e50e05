# A device waited up to 1.6 s after it had met replicas of an earlier epoch

- **Found by:** The first check of the deadline in seeds with a recovery. About 1 in 15 network seeds failed, such as 4,300,000,005.
- **Symptom:** A device that had adopted an epoch reached the old replicas for a while. Once it reached the new ones again, its inputs waited over 1 s.
- **Cause:** The Rust client took a Hello of an earlier epoch for a broken protocol, and backed off accordingly. Python has no such backoff.
- **Fix:** It backs off for at most 400 ms, as from a replica that restarts.
- **Test:** `a_client_that_has_met_replicas_of_an_earlier_epoch_reaches_their_successors_within_half_a_second`
- **Cost:** Such a device dials each old replica 2.5 times a second.
