# `layout check` counted retired blocks

- **Found by:** A model tester.
- **Symptom:** After a split, a network had one block, one component and two track ends too many, as if the change had disconnected track.
- **Cause:** The summary included each retired block's placeholder.
- **Fix:** Every count takes only the live blocks.
- **Test:** `a_split_retires_one_block_and_keeps_the_other_identifiers`.
- **Cost:** None.
