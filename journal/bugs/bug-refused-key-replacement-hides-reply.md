# A refused `replace_keys` made a Python train ignore its next reply

- **Found by:** A model tester.
- **Symptom:** The train was permitted an `Unknown` block as `Clear`.
- **Cause:** A flag for the rotation was set before the keys were checked, and applied to whichever reply came next.
- **Fix:** Both clients have no such flag. A reply is handled by the kind of input that it answers.
- **Test:** `python/tests/test_model.py`, which runs both clients against one model: `TrainModel`.
- **Cost:** None.
