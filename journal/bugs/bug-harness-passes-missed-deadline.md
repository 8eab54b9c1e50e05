# The harness passed a run that missed the deadline

- **Found by:** A model's code review.
- **Symptom:** `vumara-harness run` printed `DEADLINE MISSED` and exited with 0. A wait that touched an outage was omitted from `max_ms` however long it
  lasted afterwards, even if it was never answered. No figure showed the waits within the allowances after a heal or a start.
- **Cause:** The exit status ignored `deadline_met`, and a wait was excluded as a whole.
- **Fix:** A miss exits with 3. An excluded wait counts with its longest part outside the outages and allowances. The report has `max_wait_without_allowances_ms`.
- **Test:** `harness/src/report/tests.rs`. Process tests check the status against the report, and accept a miss, which depends on the test machine.
- **Cost:** Scripts that accept only 0 and 1 must accept 3. `max_ms` of a run with outages can be higher than before.
