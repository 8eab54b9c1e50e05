# A silent controller made its block's holder request 10 times a second

- **Found by:** A model tester, in the fix that notifies expiries.
- **Symptom:** 10 requests of the application caused 201 ordered ones.
- **Cause:** Each reply scheduled the observation's past expiry again.
- **Fix:** The watcher handles each expiry once.
- **Test:** `a_silent_controller_stops_notifying_the_holder`.
- **Cost:** None.
