# Rust's trains missed an overrun into a block that a change had added

- **Found by:** A model tester.
- **Symptom:** The front was in an added block beyond the path, and `get_permitted_blocks` was not empty.
- **Cause:** The application stated its position by a predicate, which the client could ask only about segments that it knew.
- **Fix:** `get_permitted_path` and `get_path_distance_m` take the occupied segments, like Python and `Client`, and so does `NetworkClient`. Asking the predicate about added segments was rejected: links do not state their number, and a predicate that indexes an older layout would panic.
  The first version took the list in either direction, which the predicate had not. The load generator's monitor showed at full size that a train which had reversed, and not yet asked, was permitted in its earlier direction. The lists now need the path's direction too.
  The calls with a predicate stay, so that programs of 0.4.0 compile. If the client's layout is outdated, they now permit nothing once the front is in the last permitted block. At most 2 blocks share a boundary,
  so a permitted block ahead of the front excludes any other there. Permitting nothing at all after a change was rejected, since it stops every such train until its restart.
- **Test:** `overrun_into_a_block_that_a_change_has_added_ends_the_permission` and `predicate_shows_an_overrun_into_a_block_that_a_change_has_added`. Both trains now start one block earlier, so that the predicate has a permission that excludes a lapse.
- **Cost:** After a layout change, a train that still uses a predicate brakes on entering its last permitted block. The rear has [its own entry](bug-predicate-misses-rear-in-added-block.md).
