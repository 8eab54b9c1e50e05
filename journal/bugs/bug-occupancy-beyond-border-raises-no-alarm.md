# An obstacle beyond a border raised no alarm, and an outage raised false ones

- **Found by** a model tester.
- **Symptom:** An occupancy ahead of a train in the previous area had no alarm. After an outage of 30 s, trains that had run on raised 9 to 18 alarms.
- **Cause:** Each observer took the first occupied block of its part for the train. After an outage, the block ahead can report before those behind.
- **Fix:** The control room checks the joined path, with the short occupancies that the observers export. It waits until the areas behind the block are as recent as the occupancy, since a train would otherwise alarm ahead of its own older position. For 5 s after an outage, an occupancy counts only if the train is then still behind it. Dropping those occupancies instead would lose real short ones.
- **Test:** `test_an_occupancy_beyond_a_border_is_an_alarm_once_the_train_is_known_to_be_behind`, `test_areas_report_what_the_join_needs_of_a_train_before_a_border`, `an_occupancy_after_an_outage_is_an_alarm_only_if_the_train_is_still_behind_it`.
- **Cost:** After an outage, a new alarm comes up to 5 s later.
