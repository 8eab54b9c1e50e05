# After a recovery, a lagging replica still closed the gateway of an added device

- **Found by:** A model tester, in [the first fix](bug-added-device-closes-gateway.md), in 3 of 3 runs.
- **Symptom:** A replica that had missed the epoch's first change closed the gateway's connection 38 or 39 times in 6 s.
- **Cause:** The device's keys depend on the epoch, and the replica derived that secret only once the epoch had a link. So the tag was invalid.
- **Fix:** A device outside the roster always gets the current epoch's secret.
- **Test:** `a_lagging_replica_of_a_recovered_epoch_derives_the_secret_of_an_added_device` failed before. The tester's script and its control hold.
- **Cost:** One roster lookup per key derivation in a recovered epoch without a change.
