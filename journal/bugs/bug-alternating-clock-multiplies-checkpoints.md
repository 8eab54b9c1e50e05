# Liars caused a checkpoint in every period

- **Found by:** A model tester, who also gave the two leads below.
- **Symptom:** With 2 correct wall clocks 10 s behind and one slow disk, a replica had 61 snapshot files after 30 s.
- **Cause:** The liars moved the median between the two groups of clocks, and every change of the interval caused a checkpoint.
- **Fix:** A later interval than that of the last checkpoint still does. An earlier one does so only after an interval's worth of ticks. The files are [bounded](bug-slow-peers-keep-snapshots.md) too.
- **Test:** `alternating_batch_time_at_most_triples_the_checkpoints` and `checkpoints_continue_after_batch_time_has_fallen`.
- **Cost:** After batch time has fallen, the next checkpoint can be 1,000 ticks away.

Both leads were real, and `consensus/src/node/peer_influence_tests.rs` tests them. A logged interim certificate hid that of the period at a start, so the base stayed old.
A set that a correct peer passed on was charged to the budget for its own sets, if its owner had meanwhile made another one awaited. Such a set is now never charged.
