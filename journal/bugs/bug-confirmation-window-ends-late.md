# A confirmation window ends up to 6 s late

- **Found by:** A model tester, in the project's own records.
- **Symptom:** A second dispatcher confirms a proposal 2 s after its window, and up to 6 s after it in an outage.
- **Cause:** Replicas know a proposal's age only within an interval: 2 s of logical time, 1 s between two samples of the clocks, and 3 s until an owner states a stall. The rules take its lower end, so that no window ends early.
- **Fix:** No rule can be exact without a shared clock, so the replicas now take the upper end. The first 10 s of a window are exempt, or a short one would lock the dispatchers out
  ([as once before](bug-short-window-locks-dispatchers-out.md)). Only the expiry changes, so stored proposals stay valid at an upgrade, and batches of version 4 replay as before.
- **Test:** `confirmation_after_61_s_is_refused` in `crates/execution/tests/replica/time.rs`. The history checker and the simulator have the new bounds.
- **Cost:** Dispatchers can count on 54 s of the default 60. A window below 16 s still ends up to 6 s late, and so does that of a change which only raises the window.
  A pause that a hypervisor hides from 5 guests leaves no trace in any input, so nothing can bound it.
