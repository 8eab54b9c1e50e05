# A sensor whose round trip exceeded its interval was never acknowledged

- **Found by:** A model tester.
- **Symptom:** With an interval of 200 ms and a round trip of 300 ms, a Python sensor's clear block was `Unknown` in about half of the queries.
- **Cause:** Python counts votes only for the newest report, and Rust for the newest 3. Each was superseded before its votes arrived, so the sensor
  learned no height.
- **Fix:** A report's votes get `report_max_age_ms` / 8 to arrive. Python holds a repetition back for that long, and never a change. Rust keeps
  counting the oldest of its 3 reports; holding repetitions back there broke the rule that each call sends. A round trip above that limit and above
  the interval (3 intervals in Rust) still yields no acknowledgement.
- **Test:** `test_repetition_does_not_supersede_a_report_whose_acknowledgement_is_on_its_way` in `python/tests/test_sessions.py`, and its twin in
  `crates/client/tests/reports.rs`.
- **Cost:** On such a link a Python sensor repeats less often than its interval.
