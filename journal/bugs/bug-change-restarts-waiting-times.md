# A configuration change restarted every waiting time

- **Found by** a model tester. After a layout change all times began at 0.
- **Cause.** A change replaces the dashboard, whose first frame had no predecessor.
- **Fix.** The new dashboard inherits the last frame of the same epoch.
- **Test.** `test_changes_keep_waiting_times_and_hide_retired_blocks` in tests/test_dashboard.py.
- **Cost.** The memory of one frame.
