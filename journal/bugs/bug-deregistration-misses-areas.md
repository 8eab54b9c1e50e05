# A network train's deregistration missed areas, and its release deregistered

- **Found by** a model tester.
- **Symptom.** A passage or permit in an area where the train held nothing admitted a later journey to an occupied block. Obeying a recall across a border deleted the yield order. A failed attempt consumed a passage.
- **Cause.** The clients sent an empty `Enter` for a release and for a deregistration, and only to areas with a block or a ticket. Giving a provisional block back was an ordinary release.
- **Fix.** They send `Release`, with the attempt's segments as `unused`, and `Deregister` to every area. A pending deregistration precedes the next journey's requests, and is stored for a later process.
  A deregistration fails if an area that holds a block refuses the session or does not answer.
- **Test.** `crates/crossing/tests/crossing/journeys.rs`, `python/tests/test_crossing.py`, and the two tests of a passage in a dead area.
- **Cost.** A deregistration connects to every area, and writes one file per area until that answers. Network clients need areas of 0.5.0.
