# An idle train's probes replaced each other, so it got no grant

- **Found by:** A model tester.
- **Symptom:** With `report_interval_ms` 1000, `report_max_age_ms` 2000 and a round trip of 300 ms, a train that requested every 2 s got `Obstructed(Unknown)`
  for a clear block in 8 of 8 requests, in both clients.
- **Cause:** An idle device's probe replaced the unanswered previous one, so it obtained no height if answers took longer than the probe interval.
  [The longer warm-up](bug-waiting-gateway-shown-as-unknown.md) had halved that interval at these parameters, to 250 ms.
- **Fix:** An idle device counts the votes on each probe of the last 7/8 of `report_max_age_ms`, and each dates its own height. The probes are sent as before.
  Resending one probe was rejected: the heights would be a round trip apart, and the first one after an outage would be dated before it and expire early.
- **Test:** `idle_probe_counts_after_the_next_one_and_dates_its_own_height` and `idle_probe_ends_with_its_window_and_with_its_session` in
  `crates/client/tests/probes.rs` and `python/tests/test_idle_probes.py`. In the tester's case, 183 of 192 requests were granted, and 185 with the clients from before the
  longer warm-up, run at the same time. With all its times but the request period halved, 56 and 46 of 64 were. The load average was 110 to 200 on 32 cores.
- **Cost:** An idle device keeps up to 8 unanswered probes instead of one.
