# One observer's reconnects stopped all others

- **Found by** a model tester.
- **Symptom:** One key connected and disconnected for 15 s. The other observer recorded nothing for far longer.
- **Cause:** Each admission was charged 32 KiB of the shared budget without waiting for it, so the debt had no bound.
- **Fix:** Only requests are charged, after they have waited for the budget. Each key has one request in the shared queue at a time.
- **Test:** `connections_of_one_observer_do_not_delay_another`.
- **Cost:** The connections of one key are served one after another.
