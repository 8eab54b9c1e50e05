# With frequent runs the observer again never compared clocks

- **Found by** a model tester.
- **Symptom:** Under load, labels 60 s behind were not disputed.
- **Cause:** A large run was current only after 3 empty responses since the previous run, which a loaded cluster never has.
- **Fix:** It is current if 3 different replicas have sent a short or empty response within a second, whatever came in between.
- **Test:** `large_runs_between_short_responses_are_no_backlog`, `short_responses_of_2_replicas_hide_no_backlog`.
- **Cost:** An observer whose every response has 128 KiB still counts as behind.
