# A disconnected path let the permitted blocks skip a stopped one

- **Found by:** A model's code review.
- **Symptom:** While a request for segments 0 and 4 was unanswered, a train that held 0, 2 and 4 was permitted 0 and 4, although 2 was stopped.
- **Cause:** Both clients retained each held block that the path named, in the path's order.
- **Fix:** They retain only adjacent blocks, forward or reversed. Python now retains a reversed path too, as Rust did.
- **Test:** `python/tests/test_model.py`, which runs both clients against one model: `TrainModel`.
- **Cost:** None.
