# An earlier client took its session back by itself

- **Found by:** A model tester.
- **Symptom:** A train's open executed, and its answer was lost. A second client took over and was granted two blocks. After the outage the first one
  opened a third session and released them, and another train was granted them while the second client still permitted them.
- **Cause:** The resent open was no longer the last input, so it got `SessionMismatch`, after which both clients always opened again.
- **Fix:** If the open named a certified number and the answer's is higher by 2 or more, the open stays unanswered. A guessed number proves nothing,
  so a train first asks for the number with a probe. **Still open:** sensors, dispatchers and a Rust train whose first request opens its session guess
  0, and can take back the first session of a key generation. Probing before every train's open was tried: the extra round trip made
  `requests_keep_the_deadline_while_the_links_are_overloaded` miss its deadline. An open that is itself delayed until after the second client's is a
  later connection, and fences that client as any other does.
- **Test:** `python/tests/test_model.py`: "a fenced device took the session back", in both clients. The open part is an expected failure in
  `python/tests/test_sessions.py`.
- **Cost:** One more round trip for a train's first session with each key generation. Other starts had it already.
