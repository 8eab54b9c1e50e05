# Replicas that were fetching a snapshot counted as ready

**Found by** a model tester. The margin was 2 during a transfer of 20 s, and after one more replica was stopped, commands got no answer.

**Cause.** A replica keeps voting, and keeps its flag for answering, while its state is old.

**Fix.** It is not ready during a transfer, nor while a final batch has waited over 1 s for execution (`execution_lag_ms`). That also covers a slow
restore and an implementation that hangs.

**Tests.** `a_replica_that_fetches_a_snapshot_is_not_ready` and `a_replica_whose_log_or_execution_is_over_1_s_behind_is_not_ready` in
`crates/server/src/status/tests.rs`.

**Cost.** `/status` has one more field. A change whose pause exceeds 1 s makes all replicas not ready for that long, which is true.
