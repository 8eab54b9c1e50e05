# Three Byzantine tests failed on busy machines

- **Found by:** Models that ran them at load averages of 100 to 200.
- **Symptom:** `late_proposals_are_tolerated`, `each_seeded_defect_raises_an_alarm_only_in_its_implementation` and
  `the_checker_reports_three_colluding_replicas` failed now and then.
- **Cause:** Each fault lasted a fixed wall time, and each assertion needs an amount of progress.
  - A busy replica accepts more late sets. Beside 24 busy loops on 2 cores, only 24 of 129 were excluded, and the test needs 30.
  - A seeded defect acted only 3 to 8 times there. This failure was not reproduced.
  - `false_input_sets` forges reports in 48 of every 240 ticks, and 4.5 s at the longest interval has 140. This is from reading the code.
- **Fix:** A fault's `until` holds the schedule at its end until the exclusions, alarms or effects have occurred, for up to 120 s. The tests' assertions,
  workloads and seeds are unchanged, and no fault is shorter.
- **Test:** `a_fault_lasts_until_its_condition_is_met` in `crates/harness/tests/byzantine.rs`.
- **Cost:** One more field in scenario files.
