# A network train's request got the answer to an earlier, equal one

- **Found by:** A model tester, in the fix for slow areas.
- **Symptom:** With answers after 0.8 s, a request that followed an acknowledged `Occupied` showed that block as clear.
- **Cause:** The planner did not send a request that equalled an unanswered one, and that one's answer ended the wait.
- **Fix:** Both planners send it after that answer. Waits and tickets refer to the later request.
- **Test:** `test_equal_request_follows_the_answer_to_an_earlier_one`. The comparison of the two planners covers Rust.
- **Cost:** Such a call takes up to two round trips.
