# A replaced key made the audit log unverifiable

- **Found by** a model tester.
- **Symptom:** An observer was down during a key replacement. A faulty replica then sent it true batches with a signature of its old key,
  which the observer stored and the verifier later refused.
- **Cause:** The observer learned a link only after its viewer had executed it, but verified and stored later runs meanwhile.
- **Fix:** The observer and every reader take each published link from the batches and snapshots themselves, before they verify the
  finalization of the same run. A link carries its own signatures, so that needs no execution.
- **Test:** `records_no_finalization_with_a_replaced_key`, also across a restart.
- **Cost:** The observer reads its newest segment at each start, and readers decode each batch once more.
