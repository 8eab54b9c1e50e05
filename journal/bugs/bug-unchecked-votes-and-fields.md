# Two checks of answers were incomplete

- **Found by** a model tester.
- **Symptom.** Both were found by reading. Rust counted a vote that arrived on another group's connection, and did not discard it when that connection ended. Python's `verify_proofs` accepted an altered `height` or `decision`.
- **Cause.** Only notifications were checked against the group. Only `contents` was checked against the signatures.
- **Fix.** Such votes are ignored, and the fields must equal `contents`.
- **Test.** `connection_of_another_group_casts_no_vote` and `test_certificate_needs_three_distinct_signers`.
- **Cost.** One comparison per counted vote, in a cache line that it reads anyway. It was not measured.
