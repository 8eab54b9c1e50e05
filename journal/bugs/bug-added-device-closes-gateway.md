# A lagging replica closed the gateway of an added device

- **Found by:** A model tester, by reading. A model then reproduced it with a replica process that had missed the change.
- **Symptom:** Each input of the added device closed the shared connection, so that replica did not serve the gateway's other devices.
- **Cause:** A device outside the roster counted as a protocol violation, although the roster depends on how far the replica has executed.
- **Fix:** Such an input is dropped once its tag is verified. It counts towards the rate limit, and does not authenticate the connection.
- **Test:** `a_lagging_replica_keeps_serving_the_gateway_of_an_added_device`. `device_outside_the_roster_is_rate_limited_and_authenticates_no_connection` replaces
  the case of `bad_frame_closes_only_its_own_connection` that required the old behaviour.
- **Cost:** A holder of keys for a device that was never added keeps its connection, as a host without keys does.
