# False results of successive liars stopped correct replicas

- **Found by:** A model tester.
- **Symptom:** Three replicas in turn stated false results for future heights. The 4 others raised alarms when they reached those heights, and never restored.
- **Cause:** The [same](bug-successive-checkpoint-votes.md) as for checkpoints.
- **Fix:** A height's majority is fixed when 3 equal results are live at once. A replica that executes later is compared with that majority.
- **Test:** `results_of_successive_liars_raise_no_alarm`, and `schedules/successive_liars.rs`.
- **Cost:** If no 2 peers execute a batch within 150 ms of each other, a wrong result is noticed only at the next checkpoint.
