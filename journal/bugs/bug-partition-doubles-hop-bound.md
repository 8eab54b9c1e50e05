# One exclusion during a partition doubled a replica's hop bound for seconds

- **Found by:** Simulated seed 36002922, traced by a model.
- **Symptom:** After a partition each ordering took 300 ms instead of about 220, and a new sensor waited 1,076 ms.
- **Cause:** During the partition the nearest quorum included 2 liars, which raised the bound to 256 ms. One exclusion added a quarter of that,
  and those 64 ms remained when the bound fell to 46 ms. Every ballot needed the vote of that replica.
- **Fix:** The extension is a fraction of the bound, not a duration.
- **Test:** `exclusion_during_a_partition_extends_the_later_bound_by_a_quarter` in `consensus/src/tick_clock.rs`, and the seed in `simulator/tests/seeds.rs`.
- **Cost:** None known.
