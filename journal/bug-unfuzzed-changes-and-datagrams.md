# Changes, links and peer datagrams were not fuzzed

- **Found by:** A model's code review.
- **Symptom:** No fuzz target reached these decoders, and the second checker refuses a history with a change.
- **Cause:** The formats are newer than the targets and the checker.
- **Fix:** The targets `changes`, `change_links` and `peer_datagrams`. Each ran for 40 s without a finding, on 109,403, 176,086 and 1,723 inputs.
  The fixture's hash verifier refuses new keys, so only `change_links` applies a key replacement. **The second checker still does not follow changes.**
- **Test:** `test_history_with_an_added_train_is_judged` in `checker/tests/test_command_line.py` is an expected failure.
- **Cost:** None.
