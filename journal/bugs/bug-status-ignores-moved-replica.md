# `status` reported a moved replica as down

- **Found by** a model tester. With the first files the fault margin was 1 instead of 2.
- **Cause.** It never followed the chain.
- **Fix.** It fetches the links of any replica that reports a newer configuration, and then asks again.
- **Test.** `a_replica_moves_and_changes_its_implementation` in crates/cli/tests/change.rs.
- **Cost.** A second round of requests with outdated files.
