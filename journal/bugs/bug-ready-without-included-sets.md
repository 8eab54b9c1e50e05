# A replica whose sets were never included counted as ready

- **Found by:** A model's code review.
- **Symptom:** A replica that signs nothing, or whose sets do not arrive, still sees final batches through its peers. It counted toward the fault margin.
- **Cause:** Readiness did not ask whether the replica takes part.
- **Fix:** It is not ready once ticks have passed for 1 s without one of its sets. `/status` has `node.included_tick`.
- **Tests:** `a_replica_whose_sets_are_not_included_for_1_s_is_not_ready` in `crates/server/src/status/tests.rs`, and
  `status_shows_that_the_sets_of_a_replica_are_not_included` in the simulator.
- **Cost:** A replica whose sets are always late is not ready, although a quorum of 5 would wait for it.
