# Large restrictions prolonged a change within the limit on inherited blocks

- **Found by:** A model tester, after [that limit](bug-uncounted-work-prolongs-change.md).
- **Symptom:** Replacing a line of 4,000 blocks under 1,000 speed limits of 3,000 blocks paused answers for 7 to 8 s, with over 5 s of CPU time.
- **Cause:** The limit subtracted each restriction's size from its cost, although the rules update an index entry for each block that it loses or gets.
- **Fix:** A restriction counts the blocks that it gets, and those that it loses, each beyond the first. Blocks that it keeps are free.
- **Tried:** Counting only the larger of the two. A change just within that limit paused answers for 1.02 s (1 run, on a busy machine). With the sum it is 0.35 and 0.46 s.
- **Test:** `a_change_that_replaces_too_many_blocks_of_large_restrictions_is_refused`.
- **Cost:** With over 131 restrictions of that whole line, the change must be divided. Batches of the released rules have no limit, but [are only replayed](bug-uncounted-work-prolongs-change.md).
