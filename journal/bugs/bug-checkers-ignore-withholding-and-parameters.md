# The history checkers could not see a broken rule 23, a parameter change or a key rotation

- **Found by:** A model's review of the tests, and the list of known bugs.
- **Symptom:** A block that was withheld for ever passed both checkers, and so did one that was not withheld at all. Both refused a history with a change of the parameters.
  The second checker reported a correct `KeysRevoked` after a rotation, and accepted inputs under revoked keys.
- **Cause:** Logical time is in no answer, so they used an open only as an excuse. They had one set of parameters. The second had no model of key generations.
- **Fix:** A block is certainly withheld for the rule's wait, in real time, and at most until the [certain steps](bug-checker-rejects-shared-logical-time.md) exceed the
  rule's limit. Each check uses the parameters of its height. The second checker bounds each device's generation, and drops a rotated dispatcher's proposals.
- **Test:** `takeovers.rs`, `changed_cluster.rs` and `correct_histories_with_a_change_of_the_parameters_pass` in `crates/history/tests/checker`, and `checker/tests/test_sessions.py`.
  Each scripted case has a correct and a faulty history. The old checkers fail 12 of the Rust tests and 22 of the Python ones. The test that a parameter change is refused is gone.
- **Cost:** None in the product. The upper limit is about twice the real one, and ignores that a report can free a block earlier. `crates/execution/tests/replica/takeover.rs` has the exact times.
