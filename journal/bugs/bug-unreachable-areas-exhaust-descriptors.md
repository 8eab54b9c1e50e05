# Unreachable areas took all descriptors of a Python train

- **Found by:** A model tester.
- **Symptom:** In a network of 40 areas, of which 2 were reachable, a train with 1,024 descriptors could not connect to the second.
- **Cause:** It dialled each replica of each area without a first answer on up to 6 sockets at once.
- **Fix:** From the first request on, such an area gets one socket per replica, unless the path names it or it has a stored stop.
- **Test:** `test_single_attempt_connects_after_a_partition`.
- **Cost:** Such an area is reached up to 5 s later after an outage. Above about 140 unreachable areas, that limit is still too low.
