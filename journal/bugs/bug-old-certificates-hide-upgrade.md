# Old certificates kept a replica in an ended release

- **Found by:** A model tester.
- **Symptom:** A replica had missed an upgrade. One liar sent it a true certificate of the ended release every 120 ms, and it did not follow for 17 s.
- **Cause:** A replica asks the device ports for an upgrade only after 250 ms without progress, and skipping to a certified batch counted as progress.
- **Fix:** Only applying a tick counts. That needs live reports of at least 3 peers.
- **Test:** `certificates_of_one_peer_do_not_renew_the_age_of_the_last_tick`.
- **Cost:** A replica that follows only by skipping raises `no_quorum`.
