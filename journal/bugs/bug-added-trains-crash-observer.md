# Adding trains put the observer into a crash loop

- **Found by** a model tester. After `change --add-trains` the observer panicked at every start.
- **Cause.** A frame looked each train up in the previous frame, which had fewer.
- **Fix.** A train that the previous frame lacks is new.
- **Test.** `test_changes_keep_waiting_times_and_hide_retired_blocks` in tests/test_dashboard.py.
- **Cost.** None.
