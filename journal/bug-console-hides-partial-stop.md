# The console printed "Imposed" for a stop that omitted named track

- **Found by:** A model tester.
- **Symptom:** After a change had shortened a block, `dispatch stop` from older files exited with 0 for a certified `PartlyImposed`.
- **Cause:** The console checked only names that matched nothing any more.
- **Fix:** A stop by name or prefix is `INCOMPLETE` whenever the replicas report one of its blocks as removed.
- **Test:** `tests/cases/console_hides_partly_imposed.py`.
- **Cost:** Such a stop exits with 3 even if the removed track no longer exists.
