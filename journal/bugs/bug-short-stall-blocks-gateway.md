# A link stall of 320 ms blocked a Rust gateway's next wait for 10 s

- **Found by:** A model tester.
- **Symptom:** With 2,000 sensors and 7 healthy replicas, `wait_until_acknowledged` took 10 s, and a train lost permission for a clear block.
- **Cause:** A late Pong made the client drop unchanged reports, and the stall was too short for a reconnection, which resends them. They left at the
  rate of the resend budget. Both limits assume that the next report supersedes an unchanged one, but a wait makes none.
- **Fix:** The wait calls `resend_awaited_report`, which sends the same input again, so its reference height stays. It does so in two cases:
  - The report reached fewer than 5 replicas together, and would now reach more. Without a lost connection that count only rises, and 2 faulty
    replicas cannot cause it while the others are reachable.
  - A report interval has passed without an observation or any acknowledgement. The copy replaces the report that was not made, so an overloaded
    cluster gets no more than its usual load. This covers losses that the client cannot see, such as a dropped pool, but only after that interval.

  Both keep the [delays for a congested link](bug-resends-keep-link-congested.md). Resending awaited reports like changes was rejected, since it
  could multiply a gateway's load by 8. A first version ignored acknowledgements, and so could repeat a burst that was still crossing a slow link.
- **Test:** `awaited_reports_that_a_short_stall_dropped_are_sent_once_when_it_ends` and the 3 tests after it in `crates/client/tests/gateway.rs`.
  In the tester's case, the longest wait fell from 10.3 s to 0.59, 0.57 and 1.52 s, on an overloaded machine. Its control took 0.26 and 1.02 s.
- **Cost:** A wait visits its unacknowledged sensors 16 times a second. A device takes 16 more bytes.
- **Remains:** A device that never waits still [relies on its next report](bug-unmatched-report-waits-for-next-report.md).
