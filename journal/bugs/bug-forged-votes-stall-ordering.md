# Forged votes of one liar took all processor time

- **Found by:** A model tester.
- **Symptom:** Sixteen messages of 255 forged votes every 110 ms caused waits of over 20 s.
- **Cause:** A failed batch was verified again statement by statement, to its end and in every tick. The poll then outlasted the 100 ms for which the forger is ignored.
- **Fix:** Statements are verified by ballot in batches of 32. The first forgery drops its sender's statements in all ticks. Each message about a tick is charged one step.
- **Test:** `forged_votes_in_many_ticks_cost_one_batch` in `consensus/src/node/statement_work_tests.rs`.
- **Cost:** None known.
