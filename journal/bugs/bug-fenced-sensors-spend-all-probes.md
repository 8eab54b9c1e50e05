# Fenced sensors kept a Rust gateway's other sensors from probing

- **Found by:** A model tester, by reading the code.
- **Symptom:** Of 8 unanswered sensors, the same 5 fenced ones took turns probing. The others never learned of a revocation, so their waits timed out
  instead of returning `KeysRevoked`.
- **Cause:** A client sends one probe a second, to the first device that has waited 5 s. A fenced device waits for ever.
- **Fix:** A device that knows that it is fenced gets only a probe that no other has used for a second. Python has no shared limit.
- **Test:** `fenced_sensors_leave_a_probe_for_each_other_sensor` in `crates/client/tests/probes.rs`.
- **Cost:** A fenced device can learn of its own revocation later.
