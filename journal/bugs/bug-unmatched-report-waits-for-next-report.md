# An unmatched report waits for the sensor's next one (open)

- **Found by** simulated seed 40019913, traced by a model. A sensor waited 1,109 ms after a partition had ended.
- **Cause.** Its client reached only 3 replicas. Two listed its unchanged report in the last tick but one of a period, and the third, which was resuming, in the next period.
  One of the two skipped the end of that period, and did not list it again. The client sent no copy in the 700 ms until its next report. It rations the resends of
  unchanged reports, and had been without answers for 4 s.
- **Not fixed,** for lack of time. The budget protects an overloaded cluster.
- **Test.** `unmatched_report_keeps_the_deadline_after_an_outage_has_spent_the_resend_budget` in `crates/simulator/tests/schedules/missed_deadlines.rs` runs the seed, as an expected failure.
