# A sensor with a long round trip is never acknowledged

- **Found by:** A model tester.
- **Symptom:** With `report_interval_ms` 500, `report_max_age_ms` 4,000 and a round trip of 600 ms, no report of a Python sensor is
  acknowledged. Nor is one of a Rust sensor that reports every 100 ms, at the default age limit and 1,200 ms. A lone sensor then learns no
  height, so its `Clear` expires, although a height that is one or two round trips old would be fresh.
- **Cause:** A report's votes are counted for `report_max_age_ms` / 8, or until it is superseded: after one interval in Python, and 3 in Rust.
- **Attempt:** [That eighth](bug-repetitions-outrun-acknowledgements.md) fixed shorter round trips.
- **Fix:** Both clients count the votes on superseded reports: Python since `fdef88e4`, and [Rust](../flow-control.md#a-sensors-long-round-trip) since `e9c8bb3c`.
- **Test:** `sensor_is_acknowledged_beyond_an_eighth_of_the_age_limit` and its control, in `python/tests/test_long_round_trips.py` and `crates/client/tests/long_round_trips.rs`.
