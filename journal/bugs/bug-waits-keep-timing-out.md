# After one timeout, a gateway's waits kept timing out on a healthy link

- **Found by:** A model tester, in [the fix for a gateway that flooded its link](bug-waiting-gateway-floods-link.md).
- **Symptom:** A Rust gateway of 8 occupied blocks waited up to 250 ms in each cycle. After one stall, 159 of 159 waits timed out. Its reports executed.
- **Cause:** After a timeout, no wait sends an unchanged state for one `report_interval_ms`. If the cycle divides that interval, the delay ended just before
  the deadline of a later wait. That wait sent with no time left, timed out and restarted the delay. Python had the same logic.
- **Fix:** A wait that began during the delay does not restart it. That alone left 97 of 160 timeouts on a loaded machine, since each single timeout still
  failed the next 8 waits. So the delay also starts only with the third timeout in a row. Both clients do so.
- **Test:** The tests in `crates/client/src/renewal_delay.rs`, and the last two in `python/tests/test_slow_links.py`.
- **Cost:** Waits that are always too short can send an unchanged state twice per interval instead of once, and 3 times after each wait that succeeds.
  A wait of less than two round trips can still time out repeatedly, since it first awaits the answer to the last report.
- **Result:** At a load average of 140 on 32 cores, the tester's script holds with waits of 400 and 500 ms. With 250 ms it held in 3 of 4 runs. In the fourth, 50 of 160 timed out,
  which is over its limit of 20%. The client without any delay had 20 of 160 beside it: 3 slow round trips in a row still cost an interval.
