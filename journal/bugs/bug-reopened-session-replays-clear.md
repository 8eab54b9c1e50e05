# A reopened session replayed an old `Clear`

- **Found by:** A model tester.
- **Symptom:** Gateway A reported `Clear`, gateway B took the sensor over and reported `Occupied`, and A called `reopen_session` or `replace_keys`.
  The occupied block was granted.
- **Cause:** Python sent its last report again even if it was acknowledged. Both clients also sent an unacknowledged `Clear` that could be older than
  the other process's report.
- **Fix:** Only an unacknowledged report is sent again. The session numbers show whether another process has had a session; if so, a `Clear` from
  before the reopening is abandoned. A takeover in the old key generation that the client never saw cannot be told from a rotation. Its unacknowledged
  `Clear` is then sent with the date of its observation.
- **Test:** `python/tests/test_model.py`, which runs both clients against one model: `SensorModel`.
- **Cost:** After a takeover, a clear block is reported with the application's next observation.
