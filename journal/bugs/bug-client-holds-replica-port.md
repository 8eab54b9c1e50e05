# A client's source port kept a replica from restarting

- **Found by:** A model tester.
- **Symptom:** While a replica was down, a Python client on its host connected to itself on the device port, and the replica could not bind that port.
- **Cause:** Linux lets a listener share a port with a connection only if both have `SO_REUSEADDR`. A connection to another replica can hold the port
  in the same way.
- **Fix:** Both clients set `SO_REUSEADDR`. A self-connection then blocks nothing, and is replaced like any attempt without a Hello.
- **Test:** `python/tests/test_connection.py`: `test_source_port_of_a_connection_stays_available_to_a_listener`. The Rust line has no test.
- **Cost:** None.
