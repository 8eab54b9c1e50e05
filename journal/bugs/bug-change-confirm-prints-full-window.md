# `change confirm` printed the full window for a delayed proposal

- **Found by:** A model tester.
- **Symptom:** "Confirms it within 60 s" was printed for a proposal that had partly or wholly expired.
- **Cause:** The reply has no expiry, and the console printed the parameter, although [the window starts when it connects](bug-console-wait-extends-window.md).
- **Fix:** It subtracts the time since its start, or since the last of several parts. If nothing remains, the session took over 7 s, or the
  proposal took over 62 s, it says that the proposal may have expired and must be repeated. The exit status stays 4.
- **Test:** `the_first_confirm_prints_less_than_the_full_window` and `the_age_of_a_proposal_counts_against_its_window`.
- **Cost:** None. The time is the console's estimate, because a certified expiry needs a new reply.
