# A train never took a stretch over an area that answered slowly

- **Found by:** A model reader of the documents.
- **Symptom:** With answers after 1.4 s and a request every 2.5 s, every attempt failed. With a request every 100 ms, no answer counted at all.
- **Cause:** An area was silent after a fixed 1 s, which ended the attempt. Each request of the application also superseded the previous one, although the two were equal.
- **Fix:** An area gets twice the time of its last answer, from 1 to 8 s. An equal request that is unanswered is not replaced until 1 s after that. Python's `wait_for_answers` no longer waits for a dead area under the rear.
- **Test:** `train_takes_a_stretch_over_areas_that_answer_slowly`, and `test_attempt_outlasts_a_request_of_the_application_if_its_areas_answer_slowly`.
- **Cost:** If a slow area dies during an attempt, the other parts stay taken for up to 8 s. A permission can count from a request that is up to 2 s older, or 9 s in a slow area.
