# A higher `min_tick_interval_us` excluded a replica's sets

- **Found by:** A model tester.
- **Symptom:** Two replicas with 16 ms among five with 2 ms had nearly all their sets excluded, at a fault margin of 2.
- **Cause:** A replica raised the common interval to its own minimum, so its clock kept falling behind.
- **Fix:** The setting limits only what the replica proposes. It runs at the common interval.
- **Test:** `replica_with_a_higher_minimum_adopts_the_common_interval` in `consensus/src/tick_clock.rs`.
- **Cost:** The setting has no effect on fewer than 3 replicas.
