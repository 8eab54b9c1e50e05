# The audit called a fenced sensor disturbed

- **Found by** a model tester.
- **Symptom:** After a recovery, `holder` and the feed said `disturbed` for sensors that reported `clear`.
- **Cause:** Both printed the stored record, which a fence overwrites.
- **Fix:** `holder` names the fence. A `reset` omits the sensor, whose next report follows. The control room had the opposite mistake, and showed a silent or disturbed sensor as fenced. It now keeps each fenced sensor's last report.
- **Test:** `console_and_audit_continue_through_a_change_and_a_recovery_of_one_area`, `test_a_fence_hides_no_disturbed_or_silent_sensor`.
- **Cost:** None.
