# Rust's trains missed an overrun into a block that a change had added

- **Found by:** A model tester.
- **Symptom:** The front was in an added block beyond the path, and `get_permitted_blocks` was not empty.
- **Cause:** The application stated its position by a predicate, which the client could ask only about segments that it knew.
- **Fix:** `get_permitted_path` and `get_path_distance_m` take the occupied segments, like Python and `Client`, and so does `NetworkClient`. Asking the predicate about added segments was rejected: links do not state their number, and a predicate that indexes an older layout would panic.
  The first version took the list in either direction, which the predicate had not. The load generator's monitor showed at full size that a train which had reversed, and not yet asked, was permitted in its earlier direction. The lists now need the path's direction too.
- **Test:** `overrun_into_a_block_that_a_change_has_added_ends_the_permission`, which now states the same two positions as lists.
- **Cost:** The calls with a predicate remain as deprecated, so that programs of 0.4.0 compile. They keep the fault until the program changes the call, which the expected failure `predicate_shows_an_overrun_into_a_block_that_a_change_has_added` shows.
