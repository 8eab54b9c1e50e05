# An added device could not start from the original cluster file

- **Found by:** A model tester.
- **Symptom:** `TrainClient::connect` failed with "not a train of this cluster". Sensors, dispatchers and the Python client failed alike.
- **Cause:** The roster was checked before any link could arrive.
- **Fix:** If the roster lacks a device whose keys the client has, it follows the chain first.
- **Test:** `crates/client/tests/blocking_states.rs`: `added_devices_start_from_the_original_cluster_file`; `python/tests/test_changes.py`.
- **Cost:** Keys of a device that was never added are refused after the timeout, instead of at once.
