# A second `MoveSwitch` cancelled the first

- **Found by:** A model tester.
- **Symptom:** Two switches of one block were each moved with `Applied`, and only the second one moved.
- **Cause:** A block has one pending command, which each move replaced.
- **Fix:** The new command keeps the pending positions of the other switches.
- **Test:** The vector `second_move_keeps_the_deferred_one`.
- **Cost:** None.
