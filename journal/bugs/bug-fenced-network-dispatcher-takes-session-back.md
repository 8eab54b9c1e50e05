# A fenced network dispatcher took the session back

- **Found by:** A model tester.
- **Symptom:** The second query of an earlier process fenced its successor, whose `stop_train` then timed out.
- **Cause:** Both libraries dropped an area's client after any timeout, and the next call opened a session.
- **Fix:** A client that has seen a takeover is kept, and gets only timeouts. A stop order still takes the session back: otherwise one `vumara dispatch` with the same keys would leave a console unable to stop.
- **Test:** `orders_about_a_train_state_whether_they_cover_it` in `crates/cli/tests/crossing/dispatcher.rs`, and `python/tests/test_network_dispatcher.py`.
- **Cost:** After a takeover, the application must create a new object for anything but a stop.
