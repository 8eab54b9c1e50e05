# Changes, links and peer datagrams were not fuzzed

- **Found by:** A model's code review.
- **Symptom:** No fuzz target reached these decoders, and the second checker refuses a history with a change.
- **Cause:** The formats are newer than the targets and the checker.
- **Fix:** The targets `changes`, `change_links` and `peer_datagrams`. Each ran for 40 s without a finding, on 109,403, 176,086 and 1,723 inputs.
  The fixture's hash verifier refuses new keys, so only `change_links` applies a key replacement. The second checker follows changes of the layout, the roster and replica keys,
  and still refuses one of the parameters. The export gives retired blocks the final layout's boundary numbers: with their own, it rejected a correct history.
- **Test:** `checker/tests/test_changes.py`, and `test_real_history_with_changes_passes_until_a_change_is_postponed`.
- **Cost:** None.
