# An `Occupied` after an unacknowledged `Clear` had no priority

- **Found by:** A model tester.
- **Symptom:** With Occupied, Clear, Occupied within a round trip on a backlogged link, the last report was shed, and the block showed `Clear`.
- **Cause:** Both clients, and the protocol's description, compared a report only with the acknowledged state.
- **Fix:** Every report from a change until an acknowledgement that covers it is marked as changed. The model found that the first version forgot the
  previous state after a takeover in Python.
- **Test:** `python/tests/test_model.py`, which runs both clients against one model: `SensorModel`.
- **Cost:** More reports have priority while a change is unacknowledged.
