# A log that read as zeros counted as intact and empty

**Found by** a model tester: with all 7 logs zeroed, grants were lost and one block was granted twice.

**Cause.** New segments were filled with zeros, so a zeroed sector meant "never written". So did any other garbage.

**Fix.** Segments are filled with 0xa5. A sector is unwritten only if it holds that, or a self-consistent sector from before recycling. This
also detects the loss of only the last write, which a high-water mark in the manifest would not. A pruned log of an older version must hold a write.

**Tests.** `overwritten_sectors_are_corruption_even_at_the_end_of_the_log`, `a_log_of_version_2_keeps_that_version_until_its_segments_are_pruned`
and `a_pruned_log_of_version_2_without_a_write_is_corrupt`. The test of torn writes now leaves the fill byte in the missing sectors, not zeros.

**Cost.** Data directory version 3: an older log gets the check only once its segments are pruned. I first converted them at the start,
but the old program could then not be reinstalled after an upgrade that never became ready. A writer
that has run out of spare segments waits for a filled file instead of a sparse one. Damage to a spare segment now costs the vote history too.
