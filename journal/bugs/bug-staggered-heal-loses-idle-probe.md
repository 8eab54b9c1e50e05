# An idle probe is lost if its copies reach the replicas at different times (open)

- **Found by:** A model tester, in [the fix for a lost probe](bug-lost-idle-probe.md): 4 of 40 trials in Python, and 5 of 40 in Rust.
- **Symptom:** An idle train reached 2 replicas for 0.9 s, and then 4. Its request 3.3 s later showed a clear block as `Unknown`.
- **Cause,** by reading: Only the returning connections get the probe. The other replicas no longer list it, so no 3 listings meet.
- **Not fixed.** Resending it to all replicas was not tried. The reply is safe, and the sensor's next report ends it.
- **Test:** `idle_probe_reaches_3_replicas_together_after_a_connection_returns` in `crates/client/tests/probes.rs`, an expected failure.
