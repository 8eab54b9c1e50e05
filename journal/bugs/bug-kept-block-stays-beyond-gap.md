# A block that was kept for a stop stayed held beyond a gap

- **Found by:** Seeds 4,200,000,110 and 4,200,000,156. An earlier fix covered a gap in the same area.
- **Symptom:** After the lift, the train held a block beyond another train, which could then not leave in that direction.
- **Cause:** No request had omitted the block, so it counted as one in which the train may be braking.
- **Fix:** That also ends when the application's path omits it.
- **Test:** `block_that_was_kept_for_a_stop_is_given_back_once_it_lies_beyond_a_gap`
- **Cost:** None.
