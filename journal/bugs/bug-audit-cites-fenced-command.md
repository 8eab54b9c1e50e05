# `audit holder` cited a fenced command as the proposal of a passage

- **Found by:** A model tester, in 2 of 2 runs.
- **Symptom:** A dispatcher proposed a passage into a closure with a reused identifier, and repeated the command over a stalled link.
  `audit holder` gave the height, time and digest of the repetition, which was fenced and changed nothing.
- **Cause:** Every `AwaitingConfirmation` of a live proposer counted as a proposal. Since
  [the fence](bug-delayed-commands-hit-reused-identifier.md), that reply with `expires_at_ms` 0 is a refusal.
- **Fix:** The search skips that reply. No other query interprets it.
- **Test:** `cites_no_fenced_command_as_the_proposal_of_a_passage`.
- **Cost:** None.
