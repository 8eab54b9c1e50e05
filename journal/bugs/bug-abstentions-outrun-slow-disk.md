# Abstentions in advance ran the ticks faster than a slow disk could follow

- **Found by:** A model tester.
- **Symptom:** Beside syncs of 100 ms, 400 to 700 ticks a second excluded nearly all correct sets, and requests waited up to 7.8 s.
- **Cause:** A stall started all ticks from which any one peer abstained. That filled the open window, which counted as a stall again.
- **Fix:** Only the abstentions of a peer that has just returned start ticks early, up to a window, and on average 8 a second. Short ticks also raise the hop bound.
- **Test:** `abstentions_in_advance_do_not_outrun_a_slow_disk` in `simulator/tests/schedules/progress.rs`.
- **Cost:** A needed replica that keeps restarting can exhaust its budget. Its reserved ticks then pass at the normal pace.
