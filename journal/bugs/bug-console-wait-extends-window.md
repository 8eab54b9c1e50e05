# A console's wait for its session did not count against the confirmation window

- **Found by:** A model tester.
- **Symptom:** `permit-passage --timeout-s=300` ran on a console that was cut off. 80 s later it confirmed another dispatcher's proposal, in a window of 60 s.
- **Cause:** The client dated a command when it was passed in. The console had by then waited for its session and the layout.
- **Fix:** `backdate_commands` dates a dispatcher's commands from an earlier time. `dispatch` and `change confirm` pass the time before they connect.
  For a change that dates [only the first part](bug-slow-change-never-confirms.md). Python needs no connection before `send_command`.
- **Test:** `tests/cases/console_wait_extends_window.py`, and `backdated_command_takes_no_height_that_arrived_over_7_s_after_its_decision` in
  `crates/client/tests/command_dates.rs`.
- **Cost:** A command whose session took over 7 s is expired, and must be repeated. So is one whose layout took a window, or 64 s, to download.
  `change confirm` [says so](bug-change-confirm-prints-full-window.md).
