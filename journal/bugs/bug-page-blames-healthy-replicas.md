# With 2 replicas down, the notes named the other 5

- **Found by** a model tester. Each healthy replica had a red "peer link down".
- **Cause.** The page printed each replica's own alarms.
- **Fix.** As in `vumara status`, a broken link is noted only if both ends respond. An unreachable replica has its own note.
- **Test.** `test_shows_killed_replicas_and_becomes_stale_without_a_quorum` in tests/test_dashboard.py.
- **Cost.** None.
