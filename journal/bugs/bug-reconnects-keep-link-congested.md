# Connection attempts keep a slow device link congested

- **Found by:** A model tester, in both clients, after [the fix for resends](bug-resends-keep-link-congested.md).
- **Symptom:** After an outage of 3 s, a Python train that needs 9 of 32 kbit/s got no answer again. 20 Rust trains on twice their bandwidth got at most
  2 answers in 8 s, and recovered on 4 times. The trains brake once their permissions lapse.
- **Cause:** A long queue makes all 7 connections suspect, and each starts an attempt every 150 ms. The handshakes alone fill the link. Each new or resumed
  connection also gets every pending input again.
- **Failed:** Two backoffs were tried in Python, in one run each. With a limit of 500 ms, the link stayed saturated. With 4.8 s the train recovered at once,
  but a connection then returned up to 3.5 s after a partition instead of 600 ms, and 10 tests in `test_connection.py` failed. That misses the deadline
  on every link. A queue that outlasts an attempt looks like a partition, so a fix must first measure the link, for example by one long-lived attempt.
- **Fix:** [Receipts measure the link](../python-reactions.md#receipts), and timeouts and attempts follow its queue.
- **Test:** `tests/cases/reconnects_keep_link_congested.py`.
