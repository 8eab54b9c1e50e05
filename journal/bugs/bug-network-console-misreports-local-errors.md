# The network console misreported two errors of its arguments

- **Found by:** A model tester.
- **Symptom:** An unknown switch name exited with 5, "safe to repeat". A block outside `--area` was refused for a lack of authority.
- **Cause:** Every error on an area's thread meant "not sent", and every order that concerned no area had one message.
- **Fix:** An invalid plan exits with 1 if nothing else was sent. The refusal names the addressed areas.
- **Test:** `console_reaches_all_areas_and_names_the_cause_of_an_error` in `crates/cli/tests/crossing/orders.rs`.
- **Cost:** None.
