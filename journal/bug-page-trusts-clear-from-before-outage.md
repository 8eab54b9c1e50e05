# The control room showed a closure in force on a report from before an outage

- **Found by** a model tester, as a lead from reading the code.
- **Symptom.** A sensor failed during an outage. Afterwards the page said "In force" until its last `Clear` expired.
- **Cause.** The page dated reports in logical time, which stops in an outage.
- **Fix.** The observer compares logical time with batch time in its recent frames, and adds the outages since a report to its age.
  An observer that starts after the outage has no such frames, and still takes up to `report_max_age_ms`.
- **Test.** `test_a_clear_from_before_an_outage_puts_no_closure_in_force` in `tests/test_dashboard.py`.
- **Cost.** After an outage a closure is not in force until its sensors' next reports.
