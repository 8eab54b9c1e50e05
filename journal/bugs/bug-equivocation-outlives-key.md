# An equivocation outlived the replacement of the key

- **Found by:** A model tester.
- **Symptom:** The alert stayed after the key was replaced, and an equivocation under the new key left no proof.
- **Cause:** A replica held one proof per peer until it restarted, and took an old one again from any peer.
- **Fix:** A proof is dropped, and no longer accepted, once a newer key of its signer has taken effect.
- **Test:** `equivocation_ends_with_its_key_and_the_new_key_gets_its_own_proof` in `schedules/changes.rs`.
- **Cost:** An operator who wants the proof must save it before replacing the key.
