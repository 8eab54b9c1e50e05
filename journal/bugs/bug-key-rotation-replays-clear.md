# A key rotation replayed an old `Clear`

- **Found by:** A model tester.
- **Symptom:** Gateway A had an unacknowledged `Clear`. Gateway B took the sensor over and reported `Occupied`. A called `replace_keys` with the next
  generation, and the occupied block was granted.
- **Cause:** The first open of a generation always gets session 1. Both clients took that as proof that no takeover had happened.
- **Fix:** Keys of another generation abandon an unacknowledged `Clear`. An unacknowledged `Occupied` before it is still sent.
  `SensorClient::wait_until_acknowledged` no longer waits for an abandoned `Clear`, as in Python.
- **Test:** `unacknowledged_clear_is_abandoned_with_its_key_generation` in both clients, and
  `wait_ends_when_a_key_rotation_abandons_a_clear_from_before_a_takeover`. `SensorModel` and `unacknowledged_occupation_survives_replace_keys`
  expected the replay, and now forbid it.
- **Cost:** After such a rotation, a clear block is reported with the next observation that is due.
