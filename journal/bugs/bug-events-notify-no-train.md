# Events that changed a permission notified no train

- **Found by:** Model testers, and for a fully clamped block the new property test.
- **Symptom:** A lower line speed, an ended clamp, a failed sensor in an unconfirmed block, a silent sensor and an expired claim waited for the train's next request.
- **Cause:** The watcher followed only what a reply names, and assumed that a change alters only obstacles.
- **Fix:** See [the list of events](../notified-events.md).
- **Test:** `execution/tests/replica/notified_events.rs`.
- **Cost:** Each change makes every train request once. Execution scans one byte per block each second, and tests a few waiting trains per batch.
