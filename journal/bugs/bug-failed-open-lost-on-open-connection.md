# A failed open whose answer was lost on an open connection waited for the next period

- **Found by** simulated seed 1040011491, traced by a model. A sensor waited 1,157 ms while ticks of 16 ms were regular.
- **Cause.** The [earlier fix](bug-failed-open-waits-for-period.md) sent a failed open's result only to connections on which the open was new. The simulated connection
  lost that answer and stayed open, and the client reached only 3 replicas. Over TCP that takes a replica that drops answers because the connection's output buffer is full.
  At the default tick interval of 2 ms a period takes 128 ms.
- **Fix.** `Executor::add_arrivals` answers every resend. A resend still reaches the relay, since a lagging replica's result can be older than its peers'.
- **Test.** `failed_open_is_answered_again_on_the_same_connection` in `crates/execution/tests/replica/routing.rs`, and
  `probe_whose_answer_is_lost_on_an_open_connection_keeps_the_deadline` in `crates/simulator/tests/schedules/missed_deadlines.rs`.
  `resent_input_gets_its_original_answer_even_after_a_failed_open` executed one failed open twice, which now has two answers. Its opens now differ in their nonce.
- **Cost.** A resent failed open costs as much as a resent executed input, under the same bounds: the connection's rate limit, one queued signed answer per device and
  connection, and one signature per 2 ms.
