# No test had a replica that sends false seals

- **Found by:** A model's code review.
- **Symptom:** The liars of the simulator and the harness sealed their false answers correctly, so only mock replicas reached a device's checks of seals.
- **Cause:** Their drivers renewed the seals after each rewrite.
- **Fix:** `wrong_replies` has the variant `false_seals`: a nonce that the device has not chosen, a link that does not exist, another connection's tag, no seal,
  another frame's seal, and an invalid key proof. Seeds and `scenarios/run_matrix.py` draw it. It showed no bug in the Rust client. The Python client has not met it.
- **Test:** `false_seals_of_two_replicas_neither_mislead_nor_delay_a_device` in `schedules/collusion.rs`. The longest wait is 9 ms.
- **Cost:** One more hook for device interceptors. Seeds that draw false replies have other schedules.
