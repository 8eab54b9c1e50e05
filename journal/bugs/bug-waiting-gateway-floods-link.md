# A gateway that waited briefly in each cycle flooded its link

- **Found by:** A model tester, in [the fix for a fenced gateway's wait](bug-fenced-wait-succeeds-for-repeated-occupied.md).
- **Symptom:** A Rust gateway with 200 of 2,000 blocks occupied waited 50 ms in each cycle, on 400 kbit/s. Clear blocks became `Unknown`, and an
  `Occupied` showed up to 5 s late.
- **Cause:** Each wait sent every `Occupied` again, even while the last report was unanswered.
- **Fix:** A wait sends it only after that answer. After waits that sent one [have timed out](bug-waits-keep-timing-out.md), none sends one for `report_interval_ms`, in both clients.
- **Test:** `waits_that_time_out_delay_the_next_unchanged_report_by_one_interval` in `crates/client/tests/blocking_states.rs` and
  `python/tests/test_slow_links.py`.
- **Cost:** The wait after such a timeout can take one interval. A wait that is shorter than the round trip still fails while a block is occupied.
