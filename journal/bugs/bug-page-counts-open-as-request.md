# A train that only opened a session was shown as waiting for a sensor

- **Found by** a model tester. "No contact" became "Waiting", for a sensor fault that did not exist.
- **Cause.** The reply to an open, which shows no block as clear and renews nothing, was classified like that to a request.
- **Fix.** A frame keeps the reply to the last request across an open.
- **Test.** `test_a_train_that_only_opens_sessions_has_no_contact` in tests/test_dashboard.py.
- **Cost.** A frame keeps one reply per train.
