# On a slow link, a long command or reply was never certified

- **Found by:** A model tester for the uplink. The downlink was its lead, and repeated on 7 replica processes.
- **Symptom:** At 256 kbit/s, both clients timed out on a stop of 4,096 blocks although it [had executed](bug-slow-uplink-loses-area-stop.md), and on showing that stop.
- **Cause:** They resent the command every 250 to 500 ms, and each copy caused another answer. A Ping queued behind those bytes, so they replaced connections that
  were still sending, and no seal was ever recent.
- **Fix:** A connection gets no second copy while a long frame crosses it, nor for twice that time afterwards. One that falls silent during a long frame is still
  replaced at once, since it may be partitioned. The replacement shows that the replica is reachable, and gets 20 s.
- **Test:** `crates/client/tests/slow_links.rs`, and the case `slow_uplink_never_delivers_area_stop` for both clients and directions. At 256 kbit/s a stop took
  about 7 s, and showing it 2.8 to 17.3 s in 80 calls.
- **Cost:** If a second partition interrupts the replacement, or a replica that was slow to read a long command then loses it, the next copy waits up to 20 s.
  A Rust dispatcher in a group of 8 or more devices is not paced.
