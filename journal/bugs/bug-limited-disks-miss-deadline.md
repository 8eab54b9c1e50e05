# Disks that allow 50 operations a second miss the deadline (open)

- **Found by:** A model's runs on virtual machines, in which inputs waited up to 4.7 s at 1x.
- **Symptom:** On one machine with a load average near 200, `scenarios/slow_disks.toml` at 50 operations and with two restarts of a pair had longest waits
  of 1.2 to 1.7 s for requests and 2.6 to 4.4 s for reports. That is 3 runs with the newest fixes to tick timing and 2 without, and no difference shows.
  The disks' share could not be told from that of the processors.
- **Cause:** Syncs wait for the disks' refills, so a simulated ordering takes up to about 450 ms. Devices with a session keep the deadline there, also across restarts.
  A new session needs [3 orderings](bug-successive-orderings-miss-deadline.md), and beside 2 liars waited 1.4 to 1.5 s. The longer waits of reports
  on the machine came with shed reports. By reading, the smallest listing window carries 1x only up to a latency of about 800 ms.
- **Why it stays open:** A vote must be synced before it is sent. [Earlier attempts](../slow-disks.md) removed other syncs from that path. Session hints have since saved a new session's third ordering, but the longer waits have not been traced.
- **Test:** `new_sessions_keep_the_deadline_on_limited_disks` in `schedules/missed_deadlines.rs` passes with those hints.
  `national_load_on_limited_disks_keeps_the_deadline_across_restarts` in `schedules/load.rs` passes. No test shows the waits of several seconds.
