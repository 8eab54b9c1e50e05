# The control room showed retired blocks as live ones

- **Found by** a model tester. After a split, a closure was named "#retired-1074 +2", and that block's panel said "Sensor: clear". Counts,
  the search and `show-restriction` included it.
- **Cause.** Only the alarms skipped retired blocks.
- **Fix.** A frame removes them from restrictions, and they have no name, panel or line on the map. `show-restriction` lists and counts live
  blocks.
- **Test.** `test_changes_keep_waiting_times_and_hide_retired_blocks` in tests/test_dashboard.py.
- **Cost.** None.
