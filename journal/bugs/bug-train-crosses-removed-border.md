# A train was permitted across a border that a change had removed

- **Found by:** A model tester.
- **Symptom:** An area continued its line into a new block in place of a border. A train with the earlier layouts was permitted through that block, which another train held.
- **Cause:** Only clients check a join at a border, and the change retired no block.
- **Fix:** A change that removes or alters a border retires its block, and replicas refuse one that does not. Batches of 0.4.0 replay without that check.
- **Test:** `change_retires_the_block_of_a_removed_or_altered_border_and_not_of_a_new_one`, and `a_change_removes_a_border_only_with_its_block_except_under_the_rules_of_version_4`.
- **Cost:** Such a change needs a closure, and new keys for that block's sensor.
