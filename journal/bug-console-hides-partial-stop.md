# The console printed "Imposed" for a stop that omitted named track

- **Found by:** A model tester.
- **Symptom:** After a change had shortened a block, `dispatch stop` from older files exited with 0 for a certified `PartlyImposed`.
- **Cause:** The console checked only names that matched nothing any more.
- **Open.** An attempt made a stop by name or prefix `INCOMPLETE` whenever the replicas reported one of its blocks as removed. The case then held, but a test in
  `cli/tests/dispatch_changes.rs` failed, so the attempt was undone.
- **Test:** `tests/cases/console_hides_partly_imposed.py`, an expected failure.
