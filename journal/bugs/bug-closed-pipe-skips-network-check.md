# A closed pipe skipped the check after a change

- **Found by:** A model tester, who piped the second `change confirm` to `head -n 1`.
- **Symptom:** The change was applied, but not checked against the other areas, and its added track stayed stopped. The exit status was 1, with no message.
- **Cause:** `?` on a write to standard output returned between two steps. Any command could do that, and only `dispatch` avoided it.
- **Fix:** A write to standard output never fails. The first error is stored, and `main` reports it after the command, unless it is a closed pipe. Only `audit export` and `audit replay`, which do nothing but stream, end at the error. `dev` shuts down as on Ctrl-C.
- **Test:** `confirmation_runs_all_steps_although_its_output_cannot_be_written` in `crates/cli/tests/crossing/changes.rs` failed before.
- **Cost:** `change confirm` is now sent even if its review of the change could not be printed. It never waited for an answer to that review.
