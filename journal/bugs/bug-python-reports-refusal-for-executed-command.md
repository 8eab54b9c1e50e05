# Python raised `KeysRevokedError` for a command that executed

- **Found by:** A model tester.
- **Symptom:** A console whose keys became valid later called `reopen_session`. Its `Lift` executed, and `execute_command` raised.
- **Cause:** Only `replace_keys` cleared `is_revoked`, and nothing cleared `has_layout_mismatch`.
- **Fix:** Each new open clears both.
- **Test:** `python/tests/test_sessions.py`: `test_refusal_of_an_earlier_open_is_forgotten`.
- **Cost:** None.
