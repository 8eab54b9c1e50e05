# A `Clear` that was observed during a reopening was sent after a takeover

- **Found by:** A model's code review.
- **Symptom:** Gateway A reopens its session and observes `Clear`. Its open is delayed. Gateway B takes over and reports `Occupied`. A's open then succeeds,
  and its older `Clear` replaces the `Occupied`.
- **Cause:** Both clients abandoned only a `Clear` from before the call that reopened the session.
- **Fix:** After a takeover they abandon every `Clear` from before the new session opened. The first session of a client or of a key generation shows no
  takeover. There, an earlier observation gets reference height 0, and so counts as expired, once it is an eighth of `report_max_age_ms` old.
- **Test:** `SensorModel` in `python/tests/device_model.py`, for both clients, and two tests in `python/tests/test_sessions.py`. One replaces the expected
  failure `test_sensor_whose_first_session_was_fenced_opens_no_other`, which no client can pass: a device's third start gets the same answers, and must open.
- **Cost:** A gateway that takes its session back reports a clear block only with its next observation.
- **Later:** A younger `Clear` in a first session needed [another fix](bug-clear-precedes-first-session.md).
