# `resume_command` showed a working sensor as `Unknown`

- **Found by:** A model's code review, whose notes were lost. The symptom is the test's.
- **Symptom:** A new Rust dispatcher's `ShowBlock` timed out. `resume_command` returned `Unknown` before the sensor had had time to report.
- **Cause:** Only `send_command` [repeated the query](bug-working-sensor-shown-as-unknown.md).
- **Fix:** `resume_command` repeats a query that was sent during the warm-up. That ends one warm-up after the first call, since a caller whose
  timeout is below the round trip would otherwise never get a reply. Python has no such call.
- **Test:** `resumed_query_waits_for_a_working_sensor` and `resumed_query_of_a_silent_sensor_ends_although_each_call_times_out` in
  `crates/client/tests/blocking_states.rs`.
- **Cost:** `resume_command` can take one warm-up longer than its timeout.
