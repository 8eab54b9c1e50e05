# Devices stayed refused after their key generations were restored

- **Found by:** A model tester, in 2 of 2 runs.
- **Symptom:** After the steps for lost key generations, a train and a sensor had no session until they were restarted.
- **Cause:** The manual said that a running device takes the last step itself, but clients stop after `KeysRevoked`.
- **Fix:** The step revokes up to the target, and then restarts the device. Only the manual changed.
- **Test:** No new one. The case `recovery_loses_key_generations` already revokes up to the target and starts new clients, and the tester saw a restart work.
- **Cost:** One more restart per such device.
