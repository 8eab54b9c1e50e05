# The history checkers rejected a correct `AwaitingClear`

- **Found by:** Simulation seed 1036000676.
- **Symptom:** Block 6 was released at height 2466 and reported clear with reference height 2474, and a reply still said `AwaitingClear`.
- **Cause:** The checker was wrong. Restarts of all 7 replicas, mostly under 1 s apart, delayed a step from height 1376 to 2522. Batches share a logical time from the 999th of a step on,
  so the release and the report both had the time 5,999, and rule 7 requires that reply. Both checkers assumed that a later height has a later time. The same assumption
  made them reject `Unknown` for a request whose reference height shares its time.
- **Fix:** Both compute the steps that must have happened: one per 2 s between answers, outside outages. They accept a shared time only where no such step rules it out.
  The simulator now passes its outages to the checker.
- **Test:** That seed, `crates/history/tests/checker/logical_time.rs` and `share_time_of_*` in `checker/tests/test_sessions.py`. The same history without an outage is still rejected.
- **Cost:** Above 500 batches a second, and around outages, the checkers no longer catch a needless `AwaitingClear` or `Unknown` on a report from the next 2 s. Their checks of grants are unchanged.
