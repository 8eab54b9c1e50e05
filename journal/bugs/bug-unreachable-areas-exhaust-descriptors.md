# Unreachable areas took all descriptors of a Python train

- **Found by:** A model tester.
- **Symptom:** In a network of 40 areas, of which 2 were reachable, a train with 1,024 descriptors could not connect to the second.
- **Cause:** It dialled each replica of each area without a first answer on up to 6 sockets at once.
- **Fix:** From the first request on, such an area gets one socket per replica, unless the path names it or it has a stored stop.
- **Test:** `test_single_attempt_connects_after_a_partition`.
- **Cost:** Such an area is reached up to 5 s later after an outage. Above about 140 unreachable areas, that limit is still too low.

**In Rust.** The script later failed for the Rust train, because the fix for thin links keeps one more attempt per replica. Above 12 areas, each replica now gets fewer attempts, down to 2, so that
all need about 512 descriptors. `attempts_to_40_unreachable_areas_leave_descriptors_to_the_application` failed without that. The cost is a slower handshake on slow links in such networks, and above 70 areas the limit is still too low.
