# Unreachable areas took all descriptors of a Python train

- **Found by:** A model tester.
- **Symptom:** In a network of 40 areas, of which 2 were reachable, a train with 1,024 descriptors could not connect to the second.
- **Cause:** It dialled each replica of each area without a first answer on up to 6 sockets at once.
- **Fix:** From the first request on, such an area gets one socket per replica, unless the path names it or it has a stored stop.
- **Test:** `test_single_attempt_connects_after_a_partition`.
- **Cost:** Such an area is reached up to 5 s later after an outage. Above about 140 unreachable areas, that limit is still too low.

**Open in Rust.** The same script later failed 3 times for the Rust train, whose process then had 1,024 open descriptors, and held with a limit of 4,096. It had held before, and which change ended that is not traced.
The client keeps up to 6 attempts per unreachable replica. Not tried: in `start_attempt`, use only the lowest rank and `MAX_ATTEMPT_RANK` for a group whose trains need the area for no more than their first open.
