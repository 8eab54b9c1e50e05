# After a recovery that lost its passage, a train inside the block got line speed

- **Found by:** A model tester, in 2 of 2 runs, with a passage and with a permit.
- **Symptom:** After the manual's steps, the train was permitted in its `Occupied` or `Unknown` block, without a speed limit and not on sight.
- **Cause:** The steps repeated lost restrictions, removals and changes, but no lost passage. No input of `recover` shows one.
- **Fix:** Step 5, during which all trains are stopped, gives such a train a new passage. Only the manual changed.
- **Test:** The case `lost_passage_gives_line_speed`, adapted from the tester's script, follows the manual, and fails with the earlier one.
- **Cost:** Two commands per train that was moving on sight.
