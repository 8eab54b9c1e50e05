# A withheld switch was granted in its other position

- **Found by:** A model's review of [rule 23](bug-earlier-client-retakes-session.md).
- **Symptom:** A train's second process released a switch and took its other branch, while the first process was still permitted the old one.
- **Cause:** The rule recorded only the train, which could take the block again in any way. Rule 6 protects the position only while the block is held.
- **Fix:** The state also keeps the segment. A `Move` or `Register` on another one is stopped as by a holder, which is the train itself. Both history checkers require that,
  and accept such a holder nowhere else.
- **Test:** `withheld_switch_is_granted_to_its_own_train_only_in_the_same_position` in `crates/execution/tests/replica/takeover.rs`, which failed before,
  and a correct and a faulty history for each direction in both checkers' tests.
- **Cost:** A train that restarts cannot change its route at a switch that it held, until the withholding ends. An entry has 4 more bytes.
