# `stop-all` ran out of descriptors in a large network

- **Found by:** A model tester.
- **Symptom:** With the usual soft limit of 1,024, 33 of 150 areas got nothing, and the same ones at each repetition.
- **Cause:** Each area takes 9 descriptors, and all started at once.
- **Fix:** `dispatch`, `status` and `change confirm` raise their soft limit. A library must not change its process's limits, so both serve only as many areas at once as fit, and then keep no session.
- **Test:** `console_reaches_all_areas_and_names_the_cause_of_an_error` in `crates/cli/tests/crossing/orders.rs`, and `test_areas_take_turns_under_a_low_file_limit`.
- **Cost:** At a limit of 1,024, a library with keys for over 64 areas (Python: 32) lets dead areas delay later ones. The console needs a hard limit of about 2,400 for 256 areas.
