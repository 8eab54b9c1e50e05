# A command executed twice after `replace_keys`

- **Found by:** A model tester.
- **Symptom:** One `Lift` whose answer was lost also lifted a later stop order.
- **Cause:** When a probe showed the revocation, the Rust client queued the command for the next session. `replace_keys` left that queue alone.
- **Fix:** `replace_keys` abandons a dispatcher's command, whether it is outstanding or queued.
- **Test:** `python/tests/test_model.py`, which runs both clients against one model: `DispatcherModel`.
- **Cost:** None.
