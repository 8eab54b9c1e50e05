# One liar filled a tick with echoes, which halted the cluster after it had stopped

- **Found by:** A model tester.
- **Symptom:** Ordering stopped before one tick for over 300 s, also after a restart of all 7.
- **Cause:** A valid echo was kept although the quorum that it seemed to complete was forged, so one signer added up to 22,000. They were forwarded and logged, and each
  step searched them in quadratic time.
- **Fix:** If any selected statement is forged, none is kept, and the selection is repeated without that sender. A kept echo has completed a true quorum, so a signer has at most 14.
- **Test:** `echoes_whose_notarization_is_forged_are_not_kept` in `consensus/src/node/statement_work_tests.rs`.
- **Cost:** Valid statements that were selected together with a forged one are verified twice.
