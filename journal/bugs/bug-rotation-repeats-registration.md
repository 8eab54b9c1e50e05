# A key rotation refused a registration that had executed

- **Found by:** A model tester.
- **Symptom:** A `Register` executed, and `replace_keys` preceded its answer. The train got `AlreadyRegistered` and no permission.
- **Cause:** Both clients sent the unanswered request again as it was.
- **Fix:** If the open shows exactly that path as held, and no takeover, they send its repetition, a `Move` or an `Enter` without marks.
- **Test:** `executed_registration_is_repeated_as_a_move_under_the_next_keys`, and `python/tests/test_key_rotation.py`.
- **Cost:** None.
