# A Rust gateway that slept between polls dropped its unchanged reports

- **Found by:** A model tester. With 300 sensors and a sleep of 0.9 s per cycle, working sensors were `Unknown` for up to 3 s.
- **Cause:** A Pong's delay was measured until the application read it, so its sleep counted as a backlog at all 7 replicas.
- **Fix:** Time in which the client was not polled no longer counts towards a late Pong.
- **Test:** `pong_that_waits_for_a_poll_is_no_backlog` in `crates/client/src/connections/stream.rs`.
- **Cost:** A gateway that polls rarely notices a real backlog later.
