# A change added a second block on a withheld block's track

- **Found by:** A model tester, in the fix that refuses a new link along held track.
- **Symptom:** A train's second process released a block. A change then added another block along it, and a second train was granted that while the first process was still permitted the old one.
- **Cause:** The check took the held blocks from the authority's snapshot, which has no [withheld](bug-earlier-client-retakes-session.md) ones.
- **Fix:** Execution passes them to the check. The only other check of a change that needs holders, for retired blocks, already had them.
- **Test:** `change_adds_no_block_along_a_withheld_one` in `crates/execution/tests/replica/takeover.rs`, which failed before.
- **Cost:** Such a change is refused until the withholding ends.
