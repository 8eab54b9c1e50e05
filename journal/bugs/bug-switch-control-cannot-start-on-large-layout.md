# Switch control could not start with over 65,536 controllers

- **Found by:** A model tester.
- **Symptom:** For 900,000 blocks, `init --control-switches` and `change prepare --add-controllers` both refused.
- **Cause:** The latter added all missing controllers, and then refused its own change.
- **Fix:** It adds as many as one change may, and says how many remain. The other two errors name that procedure.
- **Test:** `controllers_beyond_the_limit_of_one_change_are_left_for_the_next`. A running cluster of 900,000 blocks started control in 3 changes.
- **Cost:** None.
