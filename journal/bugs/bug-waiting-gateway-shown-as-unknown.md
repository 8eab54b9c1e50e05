# The sensor of a gateway that waited and slept was shown as unknown

- **Found by:** A model tester.
- **Symptom:** A gateway set its states, waited for them and slept, every 0.9 s. `show-block` printed `unknown` for its clear block in 8 (Python) and 14 (Rust) of 80 queries.
- **Cause:** The warm-up was `report_interval_ms` plus an eighth of `report_max_age_ms`. That eighth had to cover two delays which add up: the age of a
  report's height when it is sent, and the next report's wait for the application's next call.
- **Fix:** Each delay has an eighth. The second is shortened if the warm-up would otherwise exceed 3/4 of `report_max_age_ms`, since it must end within the client's window.
  Idle clients probe often enough to keep a height of that age. Earlier or repeated reports were rejected: they add load just when a link is slow.
- **Test:** `test_clear_of_a_gateway_that_waits_and_sleeps_stays_fresh_after_the_warm_up` in `python/tests/test_polling.py`, also with irregular cycles, and
  `warm_up_outlasts_an_unrepeated_height_and_a_late_report` in `crates/client/tests/reports.rs`. `warm_up_counts_from_a_late_first_answer` now delays its answers by 2.9 s
  and 0.9 s instead of one warm-up, since two warm-ups no longer fit in the window. `python/tests/test_changes.py` expects the new duration.
- **Cost:** By default, a new console's query of a silent sensor takes 4 s instead of 3 s, and an idle client probes every 3 s instead of 4 s.
