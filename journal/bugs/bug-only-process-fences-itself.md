# A device's only process fenced itself in a later epoch

- **Found by:** A model tester.
- **Symptom:** It got only timeouts until its restart, after a recovery that discarded the epoch which it had adopted, or that followed a lost answer to its open.
- **Cause:** Any number above the one in its last open counted as another process's.
- **Fix:** The bound is the highest number that the process can have reached. That counts an unanswered open, and after a discard its earlier epochs.
- **Test:** `own_sessions_of_earlier_epochs_are_no_takeover`, in both clients.
- **Cost:** In those two cases, a successor's session within the bound looks like the process's own, and is taken back.
