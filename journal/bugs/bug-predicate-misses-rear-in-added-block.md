# A predicate missed a rear in a block that a change had added

- **Found by:** Reading.
- **Symptom:** The rear was in an added block before the path, and Rust's deprecated `get_permitted_blocks` was not empty.
- **Cause:** The client [cannot ask about segments that it does not know](bug-overrun-into-added-block.md).
- **Fix:** If its layout lacks a block, the calls permit nothing unless the path has a segment behind the rear. In a network, only the rear's area and the one behind it count. Deleting the calls would stop programs of 0.4.0 from compiling.
- **Test:** `predicate_shows_an_overrun_into_a_block_that_a_change_has_added`, now in both directions, and `predicate_shows_a_rear_in_a_block_that_a_change_has_added`.
- **Cost:** After a change that adds a block, such a program's train usually has no permission until it restarts with the new layout. `get_permitted_path` is unaffected.
