# An idle probe is lost if its copies reach the replicas at different times

- **Found by:** A model tester, in [the fix for a lost probe](bug-lost-idle-probe.md): 4 of 40 trials in Python, and 5 of 40 in Rust.
- **Symptom:** An idle train reached 2 replicas for 0.9 s, and then 4. Its request 3.3 s later showed a clear block as `Unknown`.
- **Cause,** by reading: Only the returning connections get the probe. The other replicas no longer list it, so no 3 listings meet.
- **Fix:** An idle probe is resent to all replicas like any input, once [receipts](../flow-control.md) show that it is lost.
- **Test:** `idle_probe_reaches_3_replicas_together_after_a_connection_returns` in `crates/client/tests/probes.rs`.
