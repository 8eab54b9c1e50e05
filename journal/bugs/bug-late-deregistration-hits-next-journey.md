# A pending deregistration deleted the orders of a later journey

- **Found by:** A model tester.
- **Symptom:** After a removal had refused it, it deleted the passage of a split, so the train got line speed. One that a fenced process had stored deleted its successor's yield order.
- **Cause:** It stayed pending until it was accepted, and was stored at the call.
- **Fix:** Any answer ends it. It is stored only once one area has answered it, which a fenced process cannot obtain.
- **Test:** `deregistration_of_a_removed_train_spares_its_next_journey` and `deregistration_that_no_area_answers_is_not_stored`.
- **Cost:** A deregistration times out if no area answers.
