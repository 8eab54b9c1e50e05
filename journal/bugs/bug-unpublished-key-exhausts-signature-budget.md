# Certificates with an unpublished key displaced the votes that lead to it

- **Found by:** A model tester.
- **Symptom:** As in [the first bug of this kind](bug-pending-key-strands-stale-replicas.md), two replicas that missed an unpublished key replacement never caught up, and a cluster that needed them halted. It took several seconds of certificates with the new key.
- **Cause:** Every 75 ms they requested, verified and rejected the same certificates. Eight of those kept the sender's `signature_budget` empty, so its checkpoint vote in the next response was dropped. The first fix had exempted only the checkpoint's proof.
- **Fix:** Certificates of ticks whose keys are unknown spend `unknown_key_budget`. What spends `signature_budget` is now either held or a violation, so a correct peer's repetitions cannot keep it empty.
- **Rejected:** Exempting only checkpoint votes would leave finality votes and certificates with known keys behind the failures. Skipping certificates of such ticks would also discard the valid ones that a replica with an empty disk uses.
- **Tests:** `node/signature_budget_tests.rs`. Three tests fail without the fix, one for each displaced message, and a fourth checks the new limit. A simulated schedule of the whole sequence passed without the fix, and was not kept. The tester's script halted in 3 of 3 runs before, and was answered within 0.8 s in 6 of 6 after, as was its control.
- **Cost:** A faulty peer can spend two budgets of 500 signatures a second instead of one.

At 1x with 2 liars, the longest waits of 3 alternating runs were 114, 40 and 54 ms at `4e60501`, which has this fix, and 68, 49 and 60 ms at `8392d80`.
