# A console abandoned a stop when its standard error could not be written

- **Found by:** A model tester, with standard error on a full disk or in a pipe without a reader.
- **Symptom:** `stop --prefix` omitted the blocks of a newer layout, and `stop-all` with a damaged `changes.bin` was never sent. The exit status was 101.
- **Cause:** `eprintln!` panics on a write error, and a warning preceded a command. [An earlier fix](bug-exit-blocked-by-log.md) covered only `main`.
- **Fix:** Every subcommand ignores a failure to write a warning, and Clippy refuses the panicking macros in that crate.
- **Test:** `a_stop_goes_out_although_its_warning_cannot_be_written` in `crates/cli/tests/dispatch_changes.rs` failed before. The tester's script and its control hold.
- **Not covered:** [A standard error that blocks](bug-blocked-stderr-withholds-stop.md).
- **Cost:** Such a warning is lost, and the exit status does not show that.
