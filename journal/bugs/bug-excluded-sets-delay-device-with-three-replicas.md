# A device waits while the sets of one of its 3 replicas are excluded (open)

- **Found by** simulated seed 40015360, traced by a model. A sensor waited 1,094 ms while ticks were regular, on the national network under load.
- **Cause.** Its client reached only 3 replicas, so an input needed the sets of all three. Two of them heard only the twins of the 2 faulty replicas, and listed the
  same inputs again about every 8 ticks for over 1 s, as they do after an exclusion. Why their sets stayed late for so long was not traced.
- **Not fixed,** for lack of time. A schedule with such twins and 3 partitions missed the deadline in only 2 of 16 runs, so the test runs the seed.
- **Test.** `device_keeps_the_deadline_while_the_sets_of_its_3_replicas_are_excluded` in `crates/simulator/tests/schedules/missed_deadlines.rs`, an expected failure.
