# A fenced gateway's wait succeeded for an `Occupied` that was never sent

- **Found by:** A model's review of [an earlier fix](bug-occupied-dropped-after-takeover.md), in both clients.
- **Symptom:** A gateway reported `Occupied`, and a standby took over and reported `Clear`. The gateway observed `Occupied` again and waited.
  The wait succeeded, and the block stayed `Clear`. After it had taken the session back, Rust's `run_for` also left it so for up to one interval.
- **Cause:** An unchanged state is held back until the interval ends, and a wait ignored it. A gateway learns of a takeover only from an answer.
- **Fix:** A wait sends and awaits each `Occupied` or `Disturbed` that was observed since the last report, so it times out for a fenced sensor.
  `run_for` repeats such a state at once in a new session.
- **Test:** `wait_for_a_repeated_occupied_succeeds_only_until_the_sensor_is_fenced` in `crates/client/tests/blocking_states.rs` and
  `python/tests/test_cluster.py`; `run_for_repeats_an_occupied_at_once_after_a_takeover`.
- **Cost:** A gateway that waits in every cycle sends each state other than `Clear` in every cycle, and that wait takes a round trip.
