# A key rotation ended a moving Python train's permission

- **Found by:** A model tester.
- **Symptom:** A train that had entered its next block was permitted nothing after `replace_keys`.
- **Cause:** Any difference in the open's reply, such as the train's own `Occupied`, discarded the permission.
- **Fix:** Both clients update each relied block from the open's reply. The permission ends only if a relied block is missing.
- **Test:** `python/tests/test_model.py`, which runs both clients against one model: `TrainModel`.
- **Cost:** None.
