# An unpublished key kept two returning replicas from catching up

- **Found by:** A model tester.
- **Symptom:** Two replicas were down during a key replacement, and two others failed before its publication. The first two returned, and never caught up.
- **Cause:** They needed 3 live votes for a checkpoint. The third voter had the new key, which only that checkpoint named, and so had every retained certificate.
- **Fix:** While a key is unpublished, a replica also serves the votes that made its checkpoint stable, after a restart too. Four valid ones replace the third live vote.
- **Rejected:** Adopting the key on the word of 2 peers would let 2 liars invent a third voter.
- **Tests:** `two_replicas_that_missed_an_unpublished_key_change_are_among_five`, `proof_of_a_checkpoint_needs_4_valid_signers_and_2_simultaneous_votes`.
- **Cost:** Up to 7 more votes per response until the publication. As with certificates, a signature that one liar hands to another counts as a stolen key.
