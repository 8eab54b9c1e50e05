# A refused stop reported a train without blocks

- **Found by:** A model tester.
- **Symptom:** `stop-train` with an identifier in use printed "held no block in the areas that answered", although the train held one in the refusing area.
- **Cause:** The location was read only after an applied order, and an absent one was printed as empty.
- **Fix:** It is read after any reply, and the sentence names the areas that have stated it.
- **Test:** `single_block_unlisted_area_and_refusal_prove_nothing` in `crates/cli/tests/crossing/coverage.rs`.
- **Cost:** Two queries after a refusal.
