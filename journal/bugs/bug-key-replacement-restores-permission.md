# Python's `replace_keys` restored a revoked permission

- **Found by:** A model tester.
- **Symptom:** A train whose keys were revoked was permitted its old blocks again without any answer, although another train held them.
- **Cause:** The revocation only hid the permission behind `is_revoked`, which `replace_keys` reset.
- **Fix:** In both clients, any certified answer by which the session is refused, lost or taken over ends the permission, also for a request that is
  still unanswered.
- **Test:** `python/tests/test_model.py`, which runs both clients against one model: `TrainModel`.
- **Cost:** A train that learns of another process's session brakes at once, instead of when its permission lapses.
