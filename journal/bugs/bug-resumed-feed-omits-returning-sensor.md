# A resumed feed omitted a returning sensor

- **Found by** a model tester.
- **Symptom:** A consumer whose `reset` lacked a silent sensor got no line when it returned. A position in a deleted epoch failed at every start.
- **Cause:** The resumed feed remembered reports from its own replay, which the consumer had never seen.
- **Fix:** At the resume height the feed keeps only what the state confirms, also for switches. A deleted epoch continues with the next one's `reset`.
- **Test:** `a_resumed_feed_has_the_report_of_a_sensor_that_a_reset_omitted`, `console_and_audit_continue_through_a_change_and_a_recovery_of_one_area`.
- **Cost:** A resumed feed repeats `disturbed` once.
