# A Rust device that sent more often than every 250 ms never probed

- **Found by:** A model tester.
- **Symptom:** A train with a timeout of 200 ms got only timeouts, and kept its permission, 15 s after its keys were revoked.
- **Cause:** The probe was sent only along with a resend, and each new input postponed the resend.
- **Fix:** The probe depends only on the time without an answer.
- **Test:** `crates/client/tests/probes.rs`: `a_train_whose_requests_supersede_each_other_before_any_resend_probes`.
- **Cost:** None.
