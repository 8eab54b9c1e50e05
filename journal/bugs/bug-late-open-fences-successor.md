# An earlier process took the session in an area that it first reached after a takeover

- **Found by:** Model testers.
- **Symptom:** It fenced the running process there, and released its blocks. A process that sent requests did so within 5 s of the takeover, and a deregistered one at any time.
- **Cause:** Only a periodic probe showed a takeover, and an idle process has no connection on which to probe.
- **Fix:** A late first open [waits for a confirmation](../late-opens.md) of the process's session in another area.
- **Test:** `a_late_first_open_follows_a_confirmation_or_its_timeout`, `an_idle_process_reconnects_to_confirm_its_session_before_a_late_open`, and `test_late_open_follows_a_confirmation_or_its_timeout`.
- **Cost:** If another process has had a session in the late area since the stored one, the open takes one more round trip, or 5 s if the other area is dead.
