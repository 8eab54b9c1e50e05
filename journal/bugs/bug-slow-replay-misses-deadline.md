# A slow replay after a restart of all replicas misses the deadline (open)

- **Found by** simulated seed 1040017941, traced by a model. A sensor waited 1,169 ms.
- **Cause.** All running replicas had restarted. Four of the six executed about 75 batches since their snapshot again, at 20 ms each, so only 2 could answer.
  The check counts a replica with an intact disk as ready 1 s after its start, and a batch of 20 ms does not suspend the deadline.
- **Not fixed.** An answer needs the state, which needs every batch since the snapshot, and the checkpoints' positions must be fixed before a replay's speed is known.
  So no interval bounds the wait for every speed, and a shorter one costs its share of snapshot writes. `checkpoint_interval_ms` sets that trade.
  With the default of 8 s and 2 ms per batch, seed 1036000676 replayed 1,100 batches in over 2 s. A further checkpoint after a fixed number of batches would bound that case, and was not built.
- **Test.** `slow_replay_after_a_restart_of_all_replicas_keeps_the_deadline` in `crates/simulator/tests/schedules/missed_deadlines.rs`, an expected failure.
