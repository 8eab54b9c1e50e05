# A new console showed a working sensor as `unknown`

- **Found by:** A model tester.
- **Symptom:** With `report_interval_ms` = 20,000, `show-block` printed `unknown` and exited with 0.
- **Cause:** Both clients repeated the query only until the call's timeout, which was shorter than the warm-up.
- **Fix:** They repeat it until the warm-up ends. The timeout applies to each query.
- **Test:** `crates/client/tests/blocking_states.rs`: `unknown_is_returned_only_after_a_working_sensor_would_have_reported`;
  `python/tests/test_changes.py`.
- **Cost:** For a silent sensor, a new console takes `report_interval_ms` plus an eighth of `report_max_age_ms`.
