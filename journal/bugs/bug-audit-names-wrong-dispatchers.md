# `audit holder` named the wrong dispatchers

- **Found by** a model tester.
- **Symptom:** A grant by permit was attributed to the dispatchers of an earlier, withdrawn passage.
- **Cause:** The search guessed the basis from the passage at the queried time and from a speed limit in the grant.
- **Fix:** It replays to the grant's batch, and reads whether the train had a passage then. The report states that as `is_by_passage`.
- **Test:** `explains_a_grant_by_its_permit_despite_an_earlier_and_a_later_passage`.
- **Cost:** One more replay of a segment for an on-sight grant.
