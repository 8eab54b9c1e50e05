# An empty `Enter` was a release, a returned block and a deregistration

- **Found by:** A model tester.
- **Symptom:** A passage or permit outlived a network train's deregistration, and admitted its next journey. A recall across a border deleted its own yield order, and a failed attempt consumed a passage.
- **Cause:** An area guessed the meaning from whether the train held a block there, and every release consumed a passage.
- **Fix:** The requests `Release`, with its unused segments, and `Deregister` (rule 29). `WithdrawPermit` and `WithdrawPassages` let a console replace an order in another area.
- **Test:** The vectors `deregistration_needs_no_held_block`, `release_keeps_orders_and_unused_passages`, `unused_block_keeps_its_passage_unless_withdrawn` and `permit_and_passages_are_withdrawn_separately`.
- **Cost:** One more set in the state. Network clients of 0.4.0 keep the old behaviour.
