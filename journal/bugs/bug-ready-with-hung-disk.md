# Replicas with hung disks counted as ready

**Found by** a model tester. `vumara status` showed a margin of 2 while two replicas could not sync, and stopping one more stopped the service.

**Cause.** Readiness asked only whether the replica had passed its start-up and saw final batches. It sees those through its peers' votes.

**Fix.** The status board measures how long the oldest requested sync has waited (`log_lag_ms`). Above the deadline of 1 s the replica is not ready.

**Test.** `a_replica_whose_log_or_execution_is_over_1_s_behind_is_not_ready` in `crates/server/src/status/tests.rs`, in virtual time.

**Cost.** `/status` has one more field. Readiness still does not ask whether the replica's sets are included.
