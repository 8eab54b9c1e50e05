# A guest's removal missed a train that was about to enter

- **Found by:** A model tester.
- **Symptom:** `begin-removal` said that it covered a train whose path ended at a border. The train, cut off from that area, obtained the neighbour's track and kept running.
- **Cause:** The guest's stop was imposed only where the train held or awaited a block, and an area without either counted as settled.
- **Fix:** Once all areas have answered, the console and both libraries impose it in the other areas too, unless the train is [confined](../network-console.md#proofs). Only an area with the order counts, except after a removal's wait.
- **Test:** `train_at_a_border_is_stopped_beyond_it_or_reported` in `crates/cli/tests/crossing/coverage.rs`, and `python/tests/test_network_dispatcher.py`.
- **Cost:** Such a removal leaves a stop in each neighbour, whose `lift` the console prints. A dead area delays those stops by one timeout.
