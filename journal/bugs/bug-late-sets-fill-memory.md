# Late sets stayed in memory while liars withheld finality

**Found by** a model tester, by reading. In simulation a replica then held 950 of 1,000 such sets. By the limits, 2 liars could make it hold 2 sets of 393 KB in each of over 2,000 ticks.

**Cause.** Only the echo drops a padded set, and only the log limits the notarized ones. A set that arrived after the echo stayed until its tick was pruned, which needs 5 finality votes.

**Fix.** 128 ticks after a tick is applied, it keeps and takes only notarized sets, and the replica's own. Dropping them at once would change late echoes, from which the hop bound follows.

**Test.** `late_sets_leave_the_memory_although_their_ticks_stay`.

**Cost.** None. The 128 ticks and the 64 ahead can still hold about 150 MB of 2 liars' sets.
