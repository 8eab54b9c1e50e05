# After an outage, a command waited up to 3 s for its next probe

- **Found by:** A model tester.
- **Symptom:** An idle dispatcher called `Lift` while its link was down for 4.4 s. The reply came 2.1 s (Rust) or 2.6 s (Python) after the link returned.
- **Cause:** A command that may need two dispatchers [waits for a probe](bug-delayed-command-never-expires.md). That probe was never resent, only replaced by
  a new one. A replacement discards the votes, so its interval had to double to outlast a round trip.
- **Fix:** The command has one probe, which is resent like any input: on a new connection, after the resend timeout, and later on a congested link.
  No other probe replaces it.
- **Test:** `command_s_probe_is_resent_after_an_outage` and `command_s_first_probe_counts_however_late_it_is_answered` in `crates/client/tests/command_dates.rs`,
  and three cases in `python/tests/test_slow_links.py`. `idle_dispatcher_probes_before_a_command_that_needs_confirmation` now expects the same probe again.
- **Cost:** On a link that delivers no answer, up to 28 copies in 7 s instead of 6 probes.
