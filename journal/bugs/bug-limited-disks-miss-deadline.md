# Disks that allow 50 operations a second miss the deadline (open)

- **Found by:** A model's runs on virtual machines, in which inputs waited up to 4.7 s at 1x.
- **Symptom:** On one machine with a load average near 200, `scenarios/slow_disks.toml` at 50 operations and with two restarts of a pair had longest waits
  of 1.2 to 1.7 s for requests and 2.6 to 4.4 s for reports. That is 3 runs with the newest fixes to tick timing and 2 without, and no difference shows.
  The disks' share could not be told from that of the processors.
- **Cause:** Syncs wait for the disks' refills, so a simulated ordering takes up to about 450 ms. Devices with a session keep the deadline there, also across restarts.
  A new session needs [3 orderings](bug-successive-orderings-miss-deadline.md), and beside 2 liars waited 1.4 to 1.5 s. The longer waits of reports
  on the machine came with shed reports. By reading, the smallest listing window carries 1x only up to a latency of about 800 ms.
- **Why it stays open:** A vote must be synced before it is sent. [Earlier attempts](../slow-disks.md) removed other syncs from that path. Session hints have since saved a new session's third ordering, but the longer waits have not been traced.
- **Test:** `new_sessions_keep_the_deadline_on_limited_disks` in `schedules/missed_deadlines.rs` is an expected failure again: its one seed passed or failed with any change of timing. Twelve seeds wait 829 to 1,005 ms, for an open and an input, so it now runs seeds until one misses.
  `national_load_on_limited_disks_keeps_the_deadline_across_restarts` in `schedules/load.rs` passes. No test shows the waits of several seconds.

## The trace of the waits of several seconds

The harness at 1x on four sites did not show them with its model of limited disks. With two restarts of a pair the longest wait was 484 ms at 50 operations a second (551 ms for b7aab04). With 1% loss,
closer restarts, an emptied disk and a pause it was 913 ms, and with loss and restarts at 30 operations 1,035 ms (871 ms for b7aab04, whose load has fewer requests). Each is one run.

1. **Real disks had more work than the model.** It sees only the data directory's `FileSystem`. `strace` showed that the archive committed the file system's journal every second, unpaced, which is about 9
   of the 50 operations. Each start did so 3 more times for an unchanged `last-move.toml`, and synced every log segment. The archive now syncs once per checkpoint or 4 MiB, that file is written only if it
   differs, and only the segments of the last write are synced. A start still reads every segment, and since the log bypasses the page cache it does so from the disk also after a mere restart.
2. **Beyond a latency of 600 ms, a slow disk looked like an overload.** The smallest listing window holds 32,768, and 1x has a weight of 55,000 a second. So a backlog formed, and reports were shed. The smallest window
   now grows with the replica's longest recent sync. One run each, with a constant time per sync on all 7 disks:

| Sync | Longest report before, ms | Shed before | After, ms | Shed after |
|---|---|---|---|---|
| 250 ms | 1,328 | 4 to 15 | 1,087 | 0 |
| 400 ms | 9,824 | 59,700 | 2,515 | 0 |

At 400 ms the longest request went from 2,396 to 2,827 ms, and the median from 733 to 856 ms, since the reports are now ordered too. Admission follows the 5 replicas with the most room, so the allowance
works only if 5 disks are slow. No run on really limited disks has followed.
