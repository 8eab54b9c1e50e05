# A new passage left the earlier one in another area

- **Found by:** A model tester.
- **Symptom:** Two dispatchers corrected a passage by one for a block of another area. The train was later admitted to the first, occupied block. Permits and yield orders stayed too.
- **Cause:** The command went only to the areas of its blocks, and the rules replace within one area.
- **Fix:** Once it is applied, the console reads the other areas, and withdraws what it finds. As a guest it names the blocks, and exits with 6. It lists the areas for which it has no keys.
- **Test:** `new_passage_or_yield_order_replaces_the_one_in_another_area` in `crates/cli/tests/crossing/orders.rs`.
- **Cost:** A session in each area with keys. With a dead one the command exits with 5, although it is in effect.
