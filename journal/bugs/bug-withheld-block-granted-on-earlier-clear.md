# A withheld block was granted on a `Clear` from before a permitted entry

- **Found by:** A model tester, in the fix for [two processes of one train](bug-earlier-client-retakes-session.md).
- **Symptom:** The fenced process entered a withheld block 19 s after its request, just as the block's sensor lost its link. When the withholding ended, another
  train was granted the block on the sensor's last `Clear`.
- **Cause:** Rule 8 needs a `Clear` from after the release, but the fenced process relies on the block until its permission lapses.
- **Fix:** A block stays withheld until a report is dated after the lapse, or all earlier ones have expired. `CompleteRemoval` frees only the blocks that it releases itself.
- **Test:** `clear_from_before_the_lapse_does_not_free_the_block` and the two tests after it, in `crates/execution/tests/replica/takeover.rs`.
- **Cost:** One more report interval, or 9 s for a silent sensor. The blocks of one open are no longer freed together, so the Rust history checker now excuses
  each until its own next grant, as the second checker does.
