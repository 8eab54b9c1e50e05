# A repeated `close` did not check the parts that were already imposed

- **Found by:** A model tester.
- **Symptom:** `close` of 4,200 blocks lost its first reply. Repeated with the same `--id`, it printed only `in force`, while a train occupied the first part.
- **Cause:** The order counted the existing restriction as a part. Its reply was a refusal, and refusals got no check.
- **Fix:** Such a part is checked like the others. It gets a line `Already imposed` with its state, and `track` in `--json`.
- **Test:** `a_repeated_closure_checks_the_parts_that_were_already_imposed` in `crates/cli/tests/dispatch.rs`.
- **Cost:** The checks of those parts.
