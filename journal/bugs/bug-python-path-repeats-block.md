# A Python network train accepted a path that returns to a block

- **Found by** a model tester, by reading.
- **Symptom.** A path round a ring was sent to the areas, although the planner identifies a block by its first segment in the path. The Rust client refuses it.
- **Cause.** `Network.check_path` compared only adjoining segments.
- **Fix.** It raises `EncodingError`, and nothing is sent.
- **Test.** `test_path_that_returns_to_a_block_is_refused`.
- **Cost.** None.
