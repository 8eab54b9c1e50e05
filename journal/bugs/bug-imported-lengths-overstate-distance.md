# Imported lengths gave too long a permitted distance

- **Found by:** A model tester.
- **Symptom:** Over the short leg of an imported junction, both clients permitted 560 m of another train's block. Over 40 blocks of 400.5 m they permitted 20 m of it.
- **Cause:** An import gives a block the length of its longest link, to the nearest metre. That served only the map until the clients began to add the lengths up.
- **Fix:** Each client derives a safe length per link from the layout as it is stored, so earlier imports need no change. An imported block counts 0.5 m less. A link of a junction counts with its drawing,
  less 2%, if the longest drawing has the block's length, and otherwise as 0 m. A new import marks a junction as nominal if its drawing would still be too long.
  A written length that would be rounded up is refused for a new cluster or a change.
- **Rejected:** The shortest link, rounded down, as the block's length: a new import would retire half of a cluster's blocks, and old layouts would stay wrong.
  A stored length per link: it changes `changes.bin`, which is frozen, and old layouts would stay wrong too.
- **Test:** `crates/layout-import/tests/lengths.rs` and `python/tests/test_lengths.py`.
- **Cost:** Until the front has passed a junction without a usable geometry, the distance omits that block. In an earlier import, a junction whose longest link is drawn to scale while a shorter one is
  drawn over 2% too long stays too long until the source is imported again, which retires nothing. A written length that an existing cluster has rounded up stays so.
