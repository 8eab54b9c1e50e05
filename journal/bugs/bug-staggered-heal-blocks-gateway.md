# A gateway's wait took up to 10 s after its paths returned one site at a time

- **Found by:** A model tester, in both clients.
- **Symptom:** The paths to 5 replicas returned in pairs, 4 s apart. Python's `wait_for_answers` ended 6 s after 4 replicas were reachable.
- **Cause:** A replica lists an unmatched report for about 500 ms, and a new connection got a copy only for itself, so no 3 listings met. The next
  copy to all replicas waited 10 s for a later report to supersede it, and a wait makes none.
- **Fix:** The [two rules of the Rust client](bug-short-stall-blocks-gateway.md), in `Sensor.advance_resend`. Python applies them in every poll,
  since an application can also wait with `wait_until` or `poll`.
- **Test:** The last 3 tests of `python/tests/test_slow_links.py`, and `awaited_reports_are_resent_to_all_replicas_as_paths_return_until_5_have_them`
  in `crates/client/tests/gateway.rs`. In the tester's case, the longest wait fell from 6.1 s to 0.31, 0.79 and 1.03 s, on an overloaded machine.
  A Rust gateway of 100 sensors took 0.59 and 0.88 s.
- **Cost:** One more copy after an outage, if the answer takes over 250 ms. With 50 or 100 Python sensors that saturated a link of 200 to 400 kbit/s,
  the first wait after an outage of 3 s took 2.6 to 5.1 s instead of 0.9 to 2.0 s, in 4 runs each. From the third wait on, most took 1 to 2 s in both versions.
