# Raising the permission's lifetime revived a lapsed permission

- **Found by:** A model tester.
- **Symptom:** A train whose answer was lost was removed. Dispatchers raised `permission_lifetime_ms` and granted its blocks to another train. The
  first train then received the change and its stored `Accepted`, and both were permitted the same blocks.
- **Cause:** Both clients added the lifetime that they knew when the answer arrived to the time of the request.
- **Fix:** A request records the lifetime when it is first sent. A change can only shorten it, and the permission that is in force.
- **Test:** `python/tests/test_model.py`, which runs both clients against one model: `TrainModel`.
- **Cost:** A lowered lifetime shortens the current permission too.
