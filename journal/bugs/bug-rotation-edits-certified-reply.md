# A key rotation edited the certified reply

- **Found by:** A model tester.
- **Symptom:** The Rust `get_reply` showed a `Clear` that no replica had signed.
- **Cause:** To keep the permission, the earlier detections were written into the open's reply.
- **Fix:** The reply is stored as certified. Only the separate list of relied blocks keeps the earlier detections, and an open adds no block to it.
- **Test:** `python/tests/test_model.py`, which runs both clients against one model: `TrainModel`.
- **Cost:** None.
