# A short confirmation window could not be raised again

- **Found by:** A model's review of the parameters' ranges.
- **Symptom:** After a change to `confirmation_window_ms = 1`, two commands that were 4 s apart never confirmed each other. Neither did the change that would have restored the window.
- **Cause:** A change was confirmed within the window that it was to correct.
- **Fix:** A change that only raises the window has the new one, up to the default of 60 s. It alters nothing that a delay could make unsafe. A minimum for the parameter
  was rejected: it would refuse released cluster files, and leave a cluster that is already locked out as it is.
- **Test:** `a_change_that_only_raises_the_window_is_confirmed_within_the_new_one_up_to_the_default`, which failed before, and the test after it, in
  `crates/execution/tests/replica/reconfiguration.rs`.
- **Cost:** A proposal of at most 15 KiB is decoded twice.

The other 8 parameters were set to extreme values on 7 replica processes, in 7 combinations. In each, a stop order took effect, and a removal and a
change back were confirmed 4 s after their proposals.
