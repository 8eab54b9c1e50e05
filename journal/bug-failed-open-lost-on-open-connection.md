# A failed open whose answer is lost on an open connection waits for the next period (open)

- **Found by** simulated seed 1040011491, traced by a model. A sensor waited 1,157 ms while ticks of 16 ms were regular.
- **Cause.** The [earlier fix](bug-failed-open-waits-for-period.md) sends a failed open's result only to connections on which the open is new. The simulated connection
  lost that answer and stayed open, and the client reached only 3 replicas. Over TCP that takes a replica that drops answers because the connection's output buffer is full.
  At the default tick interval of 2 ms a period takes 128 ms.
- **Not fixed.** If `Executor::add_arrivals` answers every resend, the test's waits fall from 1.5 s to under 0.5 s. No time was left to test that change further.
- **Test.** `probe_whose_answer_is_lost_on_an_open_connection_keeps_the_deadline` in `crates/simulator/tests/schedules/missed_deadlines.rs`, an expected failure.
