# Deregistering deleted the passage that a recovery's steps had repeated

- **Found by:** A model tester, in [the step for lost passages](bug-lost-passage-gives-line-speed.md), in 2 of 2 runs.
- **Symptom:** A recovery lost a passage and its grant. The train got a new passage, deregistered, registered in the occupied block, and got line speed.
- **Cause:** Deregistering deletes passages, and the manual gave no order for the two.
- **Fix:** Step 5 orders them, and ends with a check. Only the manual changed.
- **Test:** The case `lost_passage_gives_line_speed` now has such a train, and fails with the earlier manual.
- **Cost:** One query per such train.
