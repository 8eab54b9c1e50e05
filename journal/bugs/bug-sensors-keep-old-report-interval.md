# Rust sensors kept their schedule after the interval was lowered

- **Found by:** A model tester.
- **Symptom:** Their blocks were `Unknown` for up to the old interval.
- **Cause:** `SensorClient` stored when each repetition was due.
- **Fix:** It stores when each sensor last reported, and adds the current interval.
- **Test:** `report_schedule.rs`: `lowered_interval_applies_to_a_scheduled_repetition`.
- **Cost:** A sorted set replaces a queue. Its speed was not measured.
