# A repeated stop never completed an area whose part had been divided

- **Found by:** A model tester, as a lead from the code.
- **Symptom:** A console with an older layout stopped 4,100 blocks with `--id`, and only the first restriction was imposed. Repeating
  the command said `INCOMPLETE` and imposed nothing.
- **Cause:** The successors of a retired block made the first 4,096 blocks too many, so the console had sent two halves. The repetition
  compared the stored stop only with undivided parts.
- **Fix:** It also compares it with the part that the same division gives at that index, in each layout of the cluster.
- **Test:** `a_repeated_stop_completes_an_area_whose_part_was_divided` in `crates/cli/tests/dispatch_changes.rs`.
- **Cost:** A repetition computes the successors of the earlier parts. If a further change between the two commands alters the division,
  the repetition can still say `INCOMPLETE`, and the stop needs another `--id`.
