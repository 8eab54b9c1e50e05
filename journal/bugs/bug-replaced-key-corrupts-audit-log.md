# A replaced key made the audit log unverifiable

- **Found by** a model tester.
- **Symptom:** An observer was down during a key replacement. A faulty replica then sent it true batches with a signature of its old key,
  which the observer stored and the verifier later refused.
- **Cause:** The observer learned a link only after its viewer had executed it, but verified and stored later runs meanwhile.
- **Fix:** The observer and every reader take each published link from the batches and snapshots themselves, before they verify the
  finalization of the same run. A link carries its own signatures, so that needs no execution.
- **A link that is published late** is unknown to the observer although its key already counts. So a reader accepts the replaced key in a stored
  proof for up to 2,048 batches after the link's certificate, which also admits most logs that are already affected. A later publication
  has [its own fix](bug-late-link-corrupts-audit-log.md).
- **Test:** `a_stored_signature_of_a_replaced_key_counts_only_while_the_link_can_be_unpublished`, and
  `records_no_finalization_with_a_replaced_key`, also across a restart.
- **Cost:** The observer reads its newest segment at each start, and readers decode each batch once more.
