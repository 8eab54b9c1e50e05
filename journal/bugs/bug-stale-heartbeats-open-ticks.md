# Old heartbeats of 3 successive liars could open ticks for good

- **Found by:** A model tester, by reading.
- **Symptom:** None was seen. A replica could have signed further ahead than a rejoin assumes.
- **Cause:** The third highest `applied_tick` among the heartbeats was kept for ever, and a paused replica's backlog can hold heartbeats of any age.
- **Fix:** Only heartbeats that return a recent challenge count.
- **Test:** `heartbeats_without_a_recent_challenge_open_no_ticks` in `consensus/src/node/statement_work_tests.rs`.
- **Cost:** A starting replica opens its peers' ticks one round trip later.
