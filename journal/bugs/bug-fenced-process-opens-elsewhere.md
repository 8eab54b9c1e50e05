# A fenced process took the session in another epoch or area

- **Found by:** A model tester.
- **Symptom:** After a recovery that had lost both sessions, the earlier process was answered, and its successor was not. In a network, the earlier process's late first open fenced its successor in one area, and released the block under the train.
- **Cause:** A known takeover counted only in its own epoch and area.
- **Fix:** A process that knows of a takeover sends only a probe in a later epoch, and, from its next request on, in the areas that have never answered it.
- **Test:** `a_process_that_knows_of_a_takeover_opens_no_session_that_a_recovery_has_lost` and `a_process_that_one_area_has_fenced_opens_no_session_in_another`, and their Python equivalents.
- **Cost:** None. A process learns of a takeover by a probe, after about 5 s without an answer. A first open that arrives before that still fences the successor in that area.
