# A pause made the audit log unverifiable

- **Found by** a model tester.
- **Symptom:** After 4 replicas were paused for 2.5 s, `audit verify` failed for good with "the batch time steps back".
- **Cause:** After a pause the labels jump forwards, step back and jump again. The observer began the dispute at the last jump of the run,
  which followed the step, and the verifier refused a step outside a dispute.
- **Fix:** The observer looks for the origin when it sees the step. The verifier accepts a step if any recorded dispute ends at or after it,
  which shows that the `.labels` file is not missing or older. That admits the logs that are already affected. Queries by time refuse the
  times within such a step.
- **Test:** `verifies_a_log_whose_dispute_begins_after_the_step_of_a_pause` covers a new log and one with the old `.labels` file.
  `an_audit_log_that_a_pause_made_unverifiable_verifies_and_answers_queries` opens one that 8392d80 wrote and refused.
- **Cost:** None.
