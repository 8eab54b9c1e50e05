# A Rust gateway's wait succeeded for a `Clear` that it had set again, and not sent

- **Found by:** A model's code review, whose notes were lost. The symptom is the test's.
- **Symptom:** A takeover made the client abandon a `Clear`. The application set it again, as the manual says. The wait succeeded, and the block
  stayed `Occupied` for up to one interval.
- **Cause:** `SensorClient` compared the state with the last one that was set, although that one was never sent.
- **Fix:** A state counts as a change if the previous observation was abandoned or counts as expired. Python already sent it.
- **Test:** `abandoned_clear_executes_when_it_is_set_again` in `crates/client/tests/blocking_states.rs`.
- **Cost:** None.
