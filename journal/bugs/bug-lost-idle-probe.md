# One lost idle probe made a train see working sensors as `Unknown`

- **Found by:** A model tester, in 7 of 16 trials in each client.
- **Symptom:** An idle train's link was down for 0.7 s. A request 3.7 s later showed a clear block as `Unknown`.
- **Cause:** An idle probe was never resent, so the train's oldest usable height was younger than a report interval.
- **Fix:** In both clients, a new connection gets the newest unanswered probe, like any other unanswered input.
- **Test:** `idle_probe_is_resent_on_a_new_connection_until_it_is_answered` and its Python counterpart in `test_slow_links.py` failed before.
  The tester's script now shows `Unknown` in 0 of 8 trials in each client.
- **Cost:** One more frame per new connection while a probe is unanswered. A longer outage still leaves a gap in the heights, which is [a known issue](bug-outage-ends-warm-up.md).
