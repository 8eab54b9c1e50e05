# A blocked gateway repeated its stored `Clear` as a new observation

- **Found by:** A model tester.
- **Symptom:** A block was granted as `Clear` 12 s after a vehicle had entered it, while the gateway was in `wait_until_acknowledged`.
- **Cause:** The wait ran the same repetitions as `run_for`, although the application cannot observe or set anything during it.
- **Fix:** The wait repeats nothing. That alone is not enough: a `run_for` directly after a long wait would repeat the outdated states. So after a
  wait of over `report_max_age_ms` / 8, `run_for` repeats nothing for one interval, and `set_state` sends a repetition that is due. `run_for` itself
  still asserts the stored states, as documented.
- **Test:** `crates/client/tests/blocking_states.rs`: `clear_expires_while_its_gateway_waits_for_another_sensor`, and the tests of
  `report_schedule.rs`.
- **Cost:** A gateway's clear blocks become `Unknown` while it waits for longer than `report_max_age_ms`.
