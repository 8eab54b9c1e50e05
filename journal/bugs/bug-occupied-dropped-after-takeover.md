# A gateway that took a sensor back dropped its `Occupied`

- **Found by:** A model tester, in both clients.
- **Symptom:** A gateway reported `Occupied`, and a standby took over and reported `Clear`. The gateway took the session back and observed `Occupied`
  within its report interval. Its wait succeeded, and the occupied block was granted.
- **Cause:** The clients neither sent nor awaited a state that equalled their own last report, although another process had replaced that report.
- **Fix:** Keys of another generation always count as a takeover. An observation other than `Clear` that was never sent is sent in the new session.
  In Rust, the first state after `replace_keys` counts as a change.
- **Test:** `test_repeated_occupied_is_sent_after_a_takeover` and `repeated_occupied_executes_before_a_wait_succeeds_after_a_takeover`.
  The clients' model forbade any report after an idle reopening. It now allows one that was observed, never sent, and is no `Clear`.
- **Cost:** One more report per key rotation. Python's `acknowledged_state` is `None` from a rotation until the next acknowledgement.
