# A closure or speed limit could not be completed after a change

- **Found by:** A model tester.
- **Symptom:** After a change had split one of its blocks, repeating an `INCOMPLETE` order was refused with "only 0 of the area's 2 restrictions".
- **Cause:** Only a stop recognized an earlier part through the successions.
- **Fix:** All three kinds do, and then impose the blocks that no part covers.
- **Test:** `a_repeated_closure_or_limit_completes_its_area_after_a_change` in `crates/cli/tests/dispatch_changes.rs`.
- **Cost:** None.
