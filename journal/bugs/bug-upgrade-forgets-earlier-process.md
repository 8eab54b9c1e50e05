# An upgrade withheld nothing for a session that was opened just before it

- **Found by:** A model's review of [rule 23](bug-earlier-client-retakes-session.md).
- **Symptom:** A train's second process opened its session under the rules of version 2, and released a block under those of version 3. Another train was granted it at once.
- **Cause:** Only an open of version 3 withheld blocks, and the earlier state does not say when a session was opened.
- **Fix:** The first batch of version 3 withholds the path of every train that has had more than one session. Stored batches of version 2 replay as before.
- **Test:** `upgrade_withholds_the_blocks_of_a_train_that_has_had_another_session` in `crates/execution/tests/replica/takeover.rs`, which failed before.
- **Cost:** Those blocks reach other trains no earlier than about 125 s after the upgrade.
- **Second cause:** A block that the old program has already released has no holder in its state, so nothing can withhold it. The conversion to version 6 therefore fences every block for
  `removal_wait_ms`, if version 1 or 2 has just run and any train has had a second session. A flag would not do: a faulty owner's set can convert the state to version 4 first, whose format has no room for one.
  So the conversion recognizes what that step leaves, all buckets lifted and removals without a session. Version 3 leaves the same after over 4,096 deletions, and then gets a needless fence.
  `upgrade_from_version_2_withholds_a_block_that_was_released_just_before` tests each first version. As after a recovery, blocks that later changes add are fenced too.

A restart cannot return to the old rules: a snapshot states the version, and replayed batches carry its flag. An input needs 3 sets, so under the new
program a batch with inputs always has a correct replica's flagged set, unless the old program made that set.
