# `bitsets` restored restrictions in quadratic time

**Found by** a model tester. With one dispatcher's default quota (1,024 speed limits of 4,096 scattered blocks), a restarted `bitsets`
replica restored its state again and again, showed as ready, and stalled the cluster for 13 s when it was needed.

**Cause.** Inserting a restriction recomputed each of its words from all restrictions on that word, which only a removal needs. A speed limit's
lookup also read all of them.

**Fix.** An insertion sets its bits in one plane, and each block's lowest limit is stored. In one run at the required load, the restarted replica
then caught up without a snapshot transfer, and the longest wait with 2 others down was 56 ms. Ordering's fixed estimate of a restore's duration is unchanged.

**Test.** `overlapping_restrictions_are_restored_in_linear_time` took 1.4 s, and exceeded its 120 s without the fix.

**Cost.** 128 bytes per 64 blocks that have a speed limit.
