# `change sync` did not complete a change of which the file had only the link

- **Found by:** A model tester.
- **Symptom:** After a restore it printed "Configuration 1 is in force", and later commands failed with "a layout's difference is missing".
- **Cause:** It took a change with roles for complete, and those are inferred for most bare links.
- **Fix:** It uses the test of `dispatch`, which also needs the difference.
- **Test:** `sync_completes_a_file_that_has_only_the_link` in `crates/cli/tests/dispatch_changes.rs`.
- **Cost:** None.
