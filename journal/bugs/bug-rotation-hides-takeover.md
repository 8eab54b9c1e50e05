# A rotation of keys hid a takeover

- **Found by:** Reading, after a model tester's find with unchanged keys.
- **Symptom:** A process that took its train back with the next keys, and had not noticed the takeover, kept its permission and the last known blocks of an ended journey. So did one whose successor had used those keys.
- **Cause:** A new generation's sessions start at 0. Replicas knew that the open continued no session, and the answer did not say so. For that reason a [rotation that skipped a generation](bug-skipped-generation-counts-as-takeover.md) had to end the permission.
- **Fix:** Replicas refuse a generation's first open if it names another session than the current one. The train takes that as a takeover, and opens without the name. Any takeover now invalidates the last known blocks, and a skipped generation is none.
- **Rejected, on paper:** Invalidating at every rotation stops a train that is leaving a dead area. A probe under the old keys leaves a window. A flag in the reply changes four implementations, and a skipped session number changes the state's format.
- **Test:** `rotation_that_names_another_session_than_the_current_one_changes_nothing`, `block_under_the_rear_outlasts_new_keys_only_without_a_takeover` in both clients, and the train's model in `test_model.py`.
- **Cost:** New keys after a takeover or a revocation take one more round trip, and permit nothing until the next request. Replicas that still run the rules of 0.4.0 refuse nothing, so a rotation hides a takeover until they are upgraded.
