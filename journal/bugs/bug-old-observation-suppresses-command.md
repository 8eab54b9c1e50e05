# An old observation suppressed a switch command

- **Found by:** A model tester.
- **Symptom:** After an outage, a train took a junction whose switch had changed position meanwhile. It got no command, and waited for as long as it held the block.
- **Cause:** Rule 32 judged the observation at logical time, which had stood still, and rule 33 at the request's time.
- **Fix:** Both judge it at `J`.
- **Test:** The vector `old_observation_suppresses_no_command`.
- **Cost:** One command that moves nothing, if the switch was in position.
