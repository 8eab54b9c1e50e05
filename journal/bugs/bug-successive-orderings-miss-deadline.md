# Several orderings in a row miss the deadline on the national network (partly open)

- **Found by:** Simulated seeds 36002598, 36005161, 1036003589, 1036005054 and 1036007721, traced by a model.
- **Symptom:** Waits of 1,035 to 1,211 ms, each with 2 faulty replicas and round trips of up to 50 ms, while ticks were being decided.
- **Cause:** Liars make an ordering take about 200 ms, and the ticks that were open during an outage take 400 to 750 ms. A new session then needs 3 orderings:
  an open that fails, one that succeeds, and the input. In 1036005054 a device reached 3 replicas, and the set of one of them was excluded several times.
- **Attempt:** [A relative extension of the hop bound](bug-partition-doubles-hop-bound.md) fixed a sixth seed. The test below still missed, with bounds of 38 to 69 ms before
  that change, so no bound was too high there. [Earlier attempts](../deadline-tail.md) shortened the recovery.
- **With session hints,** an open and its input remain, and 6 of 120 seeds of the test's schedule miss the deadline, by up to 276 ms. In the two that were traced, the outage's ticks took 370 ms,
  and a split tick or an exclusion made one of the 2 orderings take 450 ms or more. Sending the input with the open would save one, but it could execute in the session of another process.
- **Before those:** A hint of the session saves one ordering, but needs a frame that released clients [could count as an answer](../unlanded-ordering-fixes.md).
- **Test:** `new_sessions_after_a_partition_keep_the_deadline_beside_2_liars_on_a_national_network` in `schedules/missed_deadlines.rs` passes since [a later fix](../deadline-after-outages.md).
  `seeds_with_two_orderings_after_an_outage_keep_the_deadline` is expected to fail.
