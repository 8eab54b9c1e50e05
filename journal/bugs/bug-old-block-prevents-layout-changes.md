# One block that 0.1.0 accepted prevented every layout change

- **Found by:** A model tester.
- **Symptom:** With a no-break space in one block's name, `change prepare` refused the split of another block. The JSON output of
  `change export-layout` could not be loaded. The limit of 1,024 links had the same effect.
- **Cause:** The JSON reader and `change prepare` applied the rules for new layouts to every block.
- **Fix:** Both forms load without those rules. `change prepare` applies them to the added blocks. `init`, a new `dev` cluster and
  `layout check` apply them to all, so they still refuse such an export.
- **Test:** `crates/cli/tests/inherited_layouts.rs`.
- **Cost:** `layout import` converts such a JSON layout, as it did a binary one. RailJSON and OpenStreetMap imports know no cluster and
  stay strict, so keeping such a block means editing the export.
