# A Rust gateway that slept between polls never noticed a backlog

- **Found by:** A model's code review, whose notes were lost. The symptom is the test's.
- **Symptom:** With over 150 ms between polls, no Pong was ever late. The gateway kept queueing unchanged reports ahead of its changes.
- **Cause:** [An earlier fix](bug-polled-gateway-sheds-reports.md) subtracted all time without a poll from a Pong's delay.
- **Fix:** Only the last such gap is subtracted, since each earlier poll would have read the Pong.
- **Test:** `pong_that_is_missing_at_two_polls_is_a_backlog` in `crates/client/src/connections/stream.rs`.
- **Cost:** None.
