# A slow replay after a restart of all replicas misses the deadline (open)

- **Found by** simulated seed 1040017941, traced by a model. A sensor waited 1,169 ms.
- **Cause.** All running replicas had restarted. Four of the six executed about 75 batches since their snapshot again, at 20 ms each, so only 2 could answer.
  The check counts a replica with an intact disk as ready 1 s after its start, and a batch of 20 ms does not suspend the deadline.
- **Not fixed,** for lack of time.
- **Test.** `slow_replay_after_a_restart_of_all_replicas_keeps_the_deadline` in `crates/simulator/tests/schedules/missed_deadlines.rs`, an expected failure.
