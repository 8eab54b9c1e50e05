# Audit queries read Unix seconds as a time in 1970

- **Found by** a model tester.
- **Symptom:** `holder --at $(date +%s)` reported no holder at the genesis, with exit status 0.
- **Cause:** Any integer was taken as milliseconds, and the genesis has time 0.
- **Fix:** Integers from 10^8 to 10^11 are refused as seconds. `holder --at` also refuses a time before the epoch's first batch.
- **Test:** `refuses_a_time_in_unix_seconds`.
- **Cost:** None.
