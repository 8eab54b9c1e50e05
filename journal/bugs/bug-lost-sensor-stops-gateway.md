# A sensor that a recovery had lost kept its gateway from starting

- **Found by:** A model tester.
- **Symptom:** After a restart, `SensorClient::new` failed for all sensors of a key file. Controllers and Python had the same fault.
- **Cause:** Each device had to be in the roster, although a running gateway keeps one that leaves it.
- **Fix:** If the roster has any of a gateway's devices, the others start without a session, and open one once a change adds them. Python's `add_controllers` logs them and leaves them out.
- **Test:** `gateway_starts_with_the_keys_of_a_sensor_that_the_cluster_lacks`, `test_gateway_starts_with_the_keys_of_devices_that_the_cluster_lacks` and `test_controller_that_the_cluster_lacks_is_left_out`.
- **Cost:** A wait for such a sensor times out, as for a fenced one.
