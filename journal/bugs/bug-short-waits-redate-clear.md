# After many short waits, a Rust gateway repeated its stored `Clear` as a new observation

- **Found by:** A model's code review, whose notes were lost. The symptom is the test's.
- **Symptom:** A gateway called `wait_until_acknowledged` with 0.5 s for 12 s, and observed nothing. Its next `run_for` repeated the old `Clear` at once.
- **Cause:** [The fix for one long wait](bug-sensor-wait-redates-clear.md) judged each wait alone.
- **Fix:** Waits add up until the application sets a state or calls `run_for`.
- **Test:** `short_waits_add_up_unless_a_state_is_set_between_them` in `crates/client/src/report_schedule.rs`.
- **Cost:** None.
