# A device whose request for links was dropped counted no answer on that connection

- **Found by:** A model's code review, whose notes were lost. The symptom is the test's.
- **Symptom:** A device that lacked a link requested it once. Without a response it [discarded every answer](bug-dropped-link-keeps-replaced-key.md)
  of that replica, and kept the connection.
- **Cause:** Both clients requested each link once per connection, but a replica drops requests above its limits.
- **Fix:** They repeat the request after 1 s, the longest round trip, if a frame shows that they still lack the link.
- **Test:** `unanswered_link_request_is_repeated_after_a_second` in `crates/client/tests/chain.rs` and `python/tests/test_seals.py`.
- **Cost:** On a slow link, a device can get the same links more than once.
