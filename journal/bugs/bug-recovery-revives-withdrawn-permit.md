# A recovery that lost batches revived a withdrawn on-sight permit

**Found by** a model tester: after a recovery from an audit log, a train was granted an `Unknown` block on a permit that had been withdrawn.

**Cause.** The procedure left the withdrawal to the operator, and named only passages. No list shows permits.

**Fix.** Unless 3 intact survivors show that nothing is lost, `recover` withdraws every permit and passage as `WithdrawOnSight` does, and
deletes every proposal. A train inside a block stays on sight there.

**Test.** `permits_and_passages_outside_a_path_are_withdrawn_if_batches_may_be_lost`.

**Cost.** After such a recovery, dispatchers must repeat the permits that are still needed.
