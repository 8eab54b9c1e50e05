# A confirmation window ends up to 6 s late

- **Found by:** A model tester, in the project's own records.
- **Symptom:** A second dispatcher confirms a proposal 2 s after its window, and up to 6 s after it in an outage.
- **Cause:** Replicas know a proposal's age only within an interval: 2 s of logical time, 1 s between two samples of the clocks, and 3 s until an owner states a stall. The rules take its lower end, so that no window ends early.
- **Status:** Open. No rule can be exact without a shared clock. Taking the upper end would end every window up to 6 s early, and a window of 6 s or less would lock the dispatchers out
  ([as once before](bug-short-window-locks-dispatchers-out.md)). A higher minimum window would allow that, but needs a conversion of stored parameters. It is untried.
  A pause that a hypervisor hides from 5 guests leaves no trace in any input, so nothing can bound it.
- **Test:** `confirmation_after_61_s_is_refused` in `crates/execution/tests/replica/time.rs`, an expected failure.
