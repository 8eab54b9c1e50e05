# The control room showed a closure in force on a report from before an outage

- **Found by** a model tester, as a lead from reading the code.
- **Symptom.** A sensor failed during an outage. Afterwards the page said "In force" until its last `Clear` expired.
- **Cause.** The page dated reports in logical time, which stops in an outage.
- **Fix.** The observer compares logical time with batch time in its recent frames, and adds the outages since a report to its age.
  An observer that starts after the outage has no such frames, so it counts only reports that are later than its first frame.
- **Test.** `test_a_clear_from_before_an_outage_puts_no_closure_in_force` in `tests/test_dashboard.py`, and
  `a_report_from_before_the_first_sample_is_expired` in `crates/observer/src/dashboard/clock.rs`.
- **Cost.** After an outage or an observer's start, a closure is not in force until its sensors' next reports.
