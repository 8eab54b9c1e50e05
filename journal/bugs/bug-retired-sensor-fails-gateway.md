# One retired sensor failed a Rust gateway's waits for all its sensors

- **Found by:** A model tester, in the fix that stopped acknowledging retired sensors.
- **Cause:** A state that is set for such a sensor stays unacknowledged for good, and `wait_until_acknowledged` reported that on every call.
- **Fix:** Each such change fails one wait. Later waits ignore it, if another sensor's session proves that the client's layout is right. Python's
  `wait_for_answers` fails only for the devices that it is given, after all have their answers, and is unchanged.
- **Test:** `gateway_with_a_retired_sensor_still_waits_for_its_other_sensors` in `crates/client/tests/blocking_states.rs`.
- **Cost:** None.
