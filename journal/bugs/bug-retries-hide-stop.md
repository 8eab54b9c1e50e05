# A train that retried quickly never saw a stop

- **Found by** a model tester.
- **Symptom.** With a round trip of 4 request periods, a Rust train kept its permission for 16 s after `stop-all`.
- **Cause.** It counted only the answers to its newest 3 requests. Python dropped a superseded request after 7 s.
- **Fix.** Both count some superseded requests for a whole `permission_lifetime_ms`.
- **Test.** `stop_reaches_a_train_that_requests_faster_than_it_is_answered`, and `test_stop_reaches_a_train_whose_answers_take_half_its_lifetime`.
- **Cost.** A few more tallies per train during an outage: their number is logarithmic in Rust, and at most 8 in Python.
