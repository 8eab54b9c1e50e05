# A console withheld a stop while its standard error was blocked

- **Found by:** A model tester, in [the fix for write errors](bug-stderr-failure-aborts-stop.md), with a full pipe and with a paused terminal.
- **Symptom:** With a damaged `changes.bin`, `stop-all` was not sent. With older files, an area's added blocks were not stopped.
- **Cause:** The console wrote a warning before or between its commands.
- **Fix:** It prints its warnings after the last command, like its result.
- **Test:** `a_stop_goes_out_although_its_warning_blocks` in `crates/cli/tests/dispatch_changes.rs` failed before. The tester's script and its control hold.
- **Cost:** Warnings follow the result, and a console that is killed prints none.
