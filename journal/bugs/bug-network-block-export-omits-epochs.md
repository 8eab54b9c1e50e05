# A network's export of a block read only one epoch

- **Found by** a model tester.
- **Symptom:** `export --block` omitted the grants before a recovery, and ignored a log that ended early. `journey` called intact logs missing for a bad option or an added train.
- **Cause:** The block selected one log, and options were checked inside each replay.
- **Fix:** The name selects all epochs of the areas that have had it, and `holder` tries each such area. Options are checked first, and a train may be absent from some logs.
- **Test:** `console_and_audit_continue_through_a_change_and_a_recovery_of_one_area`, `journey_joins_the_logs_and_names_an_area_whose_log_is_incomplete`.
- **Cost:** `export --block` replays the last segment of every area, to compare the logs' ends.

**An unreadable log was skipped if the name was live elsewhere,** although that area may have had the name earlier. A model tester found that by reading. Such a query is now incomplete,
so while a log is missing, it needs the area as `--cluster`, or `--allow-gaps`. The second test covers it.
