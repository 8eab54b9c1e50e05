# A restarted replica never asked for the certificate that it needed

- **Found by:** 4 of about 35,000 simulation seeds, traced by a model.
- **Symptom:** After a power loss of several replicas the cluster halted for good. A needed replica stayed about 110 ticks behind its peers.
- **Cause:** The replica had logged its batches, but not the last period's certificate. It could not confirm the ticks before that, because its peers had
  pruned or skipped them. It asked only for certificates from its last batch on, and the one that would let it skip was for an earlier batch.
  With the cluster stalled, no later one formed.
- **Fix:** The request starts at the batches of the last applied tick.
- **Test:** `seeds_whose_logged_batches_are_ahead_of_the_applied_tick_catch_up` in `crates/simulator/tests/seeds.rs`.
- **Cost:** A restarted replica may receive a few more certificates.
