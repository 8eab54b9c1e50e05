# The audit omitted an epoch, and hid a loss, with status 0

- **Found by:** A model tester.
- **Symptom:** Segments that were moved away as the manual says showed a grant that a recovery had lost, unmarked. With the first cluster file, `journey` skipped an epoch that the observer had got from `recover install`.
- **Cause:** Only later segments told where an epoch ends. The observer stored only the manifests that it had adopted, and an epoch without one was dropped silently.
- **Fix:** A manifest states the end too, and a query of the present is incomplete without that epoch's segments. The observer also stores the statements of `recovery.bin`. An ancestor that cannot be verified counts as missed.
- **Test:** `a_journey_has_the_grants_that_a_recovery_lost_only_with_their_epoch`, `a_journey_has_an_installed_epoch_or_is_incomplete`.
- **Cost:** `verify` of moved segments of an ended epoch needs `--epoch`.
