# A process that took its train back sends an earlier journey's deregistration (open)

- **Found by:** A model tester.
- **Symptom:** An area had not answered a deregistration. A standby ran the train into it, and the first process then took the train back with new keys. The area released the block under the front.
- **Cause:** A takeover invalidated only the last known blocks. The new session got the unanswered request.
- **Attempt:** In 7c413d6f, a takeover dropped a pending deregistration if the next open showed a block. A second model tester showed that new keys after a revocation look the same.
  The old journey's passage then stayed, and admitted the next journey to an occupied block.
- **Rejected, on paper:** Dropping it only after a takeover that a session number shows. A standby that takes over and begins no journey leaves the same passage. No answer tells which journey holds a block.
- **Outcome:** Reverted, since the old bug permits nothing: the train stops, and its sensors keep others out of the block that it occupies.
- **Test:** `deregistration_outlasts_a_rotation_and_a_revocation` in both clients, whose last case the attempt's own test had asserted the other way. `deregistration_spares_the_blocks_of_a_process_that_has_taken_over` is an expected failure in both.
