# A closure was "in force" while a passage still admitted a train

- **Found by:** A model tester.
- **Symptom:** `show-restriction` said `in force`. A train with an unused passage then entered at 40 km/h, without a further command. Passages never expire.
- **Cause:** `is_in_force` and `CheckClosure` knew only holders and sensors.
- **Fix:** From version 6, `is_in_force` also needs no passage with that closure on its blocks, so programs of 0.5.0 that test it are right too. `CheckClosure` is unchanged, because their consoles could not decode a new state. The console therefore confirms `Clear` by `is_in_force`, and otherwise searches the trains for the passage.
- **Tests:** `closure_is_not_in_force_while_a_passage_admits_a_train`, as a vector, on the console and in the browser.
- **Cost:** That search takes a query per 32 trains. A console of 0.5.0 is right in `list`, but not in `close` or `show-restriction`.
