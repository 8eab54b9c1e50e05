# A path that a recovery had restored counted as the train's position

- **Found by:** A model tester.
- **Symptom:** After `recover --accept-data-loss`, `stop-train` said that it covered a train that had left for an area two borders away.
- **Cause:** No reply told a restored path from a current one.
- **Fix:** In a recovered area, the console and both libraries send `ShowTrainHolding`. An unconfirmed path confines nothing, and the console labels it.
- **Test:** `path_from_before_a_lossy_recovery_confines_no_train_until_its_next_request` in `crates/cli/tests/crossing/coverage.rs`, and `python/tests/test_network_dispatcher.py`.
- **Cost:** A recovered area of 0.4.0 does not answer that query, so its replicas must be upgraded before the consoles.
