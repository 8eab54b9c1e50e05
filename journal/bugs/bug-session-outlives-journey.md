# One session, or one process, spanned two journeys

- **Found by** a model tester.
- **Symptom.** A process began its next journey while it could not delete its stored deregistration, and its restart released the running train's blocks.
  A fenced process that took the train back with new keys relied on a block of the journey that its successor had ended.
- **Cause.** The [first fix](bug-stored-state-reaches-later-journey.md) took an unchanged session as proof of an unchanged journey, and checked only a process's first open.
- **Fix.** The answer to a stored deregistration is followed by a new session. A takeover makes every last known state a stop.
- **Test.** `deregistration_whose_deletion_is_lost_spares_the_next_journey` in both clients, and `test_block_under_the_rear_permits_nothing_after_a_takeover`.
- **Cost.** A deregistration opens a session in every area but the first that answers.
