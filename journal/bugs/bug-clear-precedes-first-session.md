# A `Clear` from before a first session replaced another process's later `Occupied`

- **Found by:** A model's code review, as the remainder of [an earlier fix](bug-clear-observed-while-reopening.md).
- **Symptom:** Gateway A starts and observes `Clear`. Gateway B starts, opens a session and reports `Occupied`. A's open then succeeds within 1 s,
  its `Clear` counts as fresh, and the occupied block is granted.
- **Cause:** A first session's number shows no takeover, and a height that was learned within 1 s could still date the observation.
- **Fix:** Such a `Clear` always has reference height 0, so it makes the block `Unknown`, and the next observation is sent at once. Only session 1 of
  generation 0 is exempt, since no other can precede it. After a key rotation an unchanged `Clear` is abandoned instead. Python's `add_sensor` waits
  for the session, for 1 s per client in all, so that a program's first observation usually follows it.
  Abandoning every such `Clear` would let a wait succeed without an execution, and leave a ticket unacknowledged.
- **Test:** `python/tests/test_first_session.py`, `SensorModel` for both clients, and
  `clear_from_before_a_first_session_counts_only_once_it_is_observed_again` in `crates/client/tests/blocking_states.rs`.
- **Cost:** A restarted gateway's clear blocks can be `Unknown` until its second observation. `add_sensor` can block.
