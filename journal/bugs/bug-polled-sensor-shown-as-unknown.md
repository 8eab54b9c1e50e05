# A sensor that was polled once per control cycle was shown as unknown

- **Found by:** A model tester.
- **Symptom:** With a cycle of 0.9 s, a client that had just warmed up saw a clear block as `Unknown` in 33% of its queries (Rust sensor), or in 47% to 75% (Python).
- **Cause:** Both clients took a height's age from when they read it, up to one cycle late, and so left out the repetition that renews a `Clear`'s height. Python
  also sent that repetition a cycle late, and both left it out if the first observation was 1 s old, although the application had observed again.
- **Fix:** The age counts from the height's input to the report's transmission, and the repetition uses the newest observation. Python's `poll` also sends after it has read.
- **Test:** `python/tests/test_polling.py`, and `height_that_waited_for_a_poll_is_as_old_as_its_input` in `crates/client/tests/reports.rs`. On 7 replica processes,
  none of 198 queries per sensor then showed `Unknown`, with cycles of 0.1 to 0.9 s.
- **Cost:** Such a sensor always sends 2 reports per interval. A Python poll that reads visits its devices twice.
