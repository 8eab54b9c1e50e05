# A recovery installed a key that the discarded epoch had replaced with an outdated one

- **Found by:** A model tester, in 2 of 2 runs, as a regression of [an earlier fix](bug-partial-repetition-revives-key.md).
- **Symptom:** Epoch 0 installed key A and then B, and a recovery lost both. Epoch 1 installed C and then A. A recovery that discarded it ended
  with C, although only B had never been replaced.
- **Cause:** Each link was judged by itself. C counted as replaced only if a later link installed the current key, B.
- **Fix:** `choose_final_key` decides first, and no link after that key's applies. The invariant: of the state's key and the keys that it has
  not used, a replica gets the newest that no epoch has replaced. The new epoch can install none of the others.
- **Test:** `no_order_of_lost_and_discarded_keys_prefers_a_replaced_key` checks every order of up to 4 keys in both epochs, with every kept and
  inherited prefix. Also `a_key_stays_replaced_across_two_consecutive_discarded_epochs`.
- **Cost:** Two cases are ambiguous. Links do not show which epoch a discarded one continued, so a key ranks lower if a later link with a higher
  number may have replaced it. And if every usable key was replaced, as after A, B and then B, A, the replica gets the one installed last.
  No safe key exists then, and a refusal would keep the railway halted. The operator must replace that key in the new epoch.
