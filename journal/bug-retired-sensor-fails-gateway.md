# One retired sensor fails a Rust gateway's waits for all its sensors (open)

**Found by** a model tester, in the fix that stopped acknowledging retired sensors.

**Cause.** A state that is set for such a sensor stays unacknowledged for good, `wait_until_acknowledged` reports that on every call, and no call removes a
sensor. The other sensors' reports still execute. No fix was attempted yet. The earlier bug, an acknowledged `Occupied` that counted for nothing, was worse.

**Test.** `gateway_with_a_retired_sensor_still_waits_for_its_other_sensors` in `crates/client/tests/blocking_states.rs`, an expected failure.
