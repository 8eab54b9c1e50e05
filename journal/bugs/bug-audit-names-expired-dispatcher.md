# `audit holder` named a dispatcher whose command had expired

- **Found by** a model tester, in 2 of 2 runs.
- **Symptom:** Dispatcher 0 proposed a passage, dispatcher 2's equal command arrived expired, and dispatcher 1 confirmed. The report named 2 and 1.
- **Cause:** The search took the latest equal command with the reply `AwaitingConfirmation`. An expired command gets that reply too, and a
  proposal can also expire or be deleted later.
- **Fix:** The query replays up to the confirming command, including the earlier inputs of its batch, and reads the live proposals from the
  state. The expiry in a reply could not decide it, because that is a label and the rule uses logical time.
- **Test:** `names_the_dispatcher_whose_proposal_was_live_at_the_confirmation`.
- **Cost:** One more replay of a segment for a grant by permit or passage.
