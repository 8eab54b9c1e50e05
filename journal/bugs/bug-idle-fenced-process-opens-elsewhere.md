# A fenced process that only polled took the session in another area

- **Found by:** A model tester.
- **Symptom:** It reached that area 12 s after the takeover, and fenced its successor there.
- **Cause:** The clients ended their first opens only within a request of the application.
- **Fix:** They do so when an answer shows the takeover. An area that returns before the next probe, within about 5 s, still gets the open.
- **Test:** `a_process_that_one_area_has_fenced_opens_no_session_in_another`. The remaining case is an expected failure in `python/tests/test_crossing.py`.
- **Cost:** None.
