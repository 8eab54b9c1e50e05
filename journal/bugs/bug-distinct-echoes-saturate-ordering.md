# Distinct echoes of 2 liars saturated the ordering thread

- **Found by:** A model tester.
- **Symptom:** Waits of up to 5.9 s, without any invalid signature.
- **Cause:** A step took up to 256 echoes per sender, and counted them in quadratic time, at about 4 times the charge of the link.
- **Fix:** A step takes 35 echoes per sender, and 2 stay unverified.
- **Test:** `distinct_echoes_of_a_liar_are_limited_before_and_after_a_step` in `consensus/src/node/statement_work_tests.rs`.
- **Cost:** None known.
