# An open that was never ordered locked its device out

- **Found by:** A model tester.
- **Symptom:** A train that had reached 2 replicas at a time with keys of a later generation got no session with its valid keys.
- **Cause:** The pool kept the input of the higher generation for ever. A request or report of a higher session did the same.
- **Fix:** Once a period has left an input unmatched, one of other keys or another session replaces it.
- **Test:** `unordered_input_of_newer_keys_or_a_newer_session_locks_no_device_out` in `consensus/src/pool/tests.rs`.
- **Cost:** The valid input waits for up to one period, and its next resend.
