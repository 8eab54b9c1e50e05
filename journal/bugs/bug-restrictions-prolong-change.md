# Restrictions made every change pause the service

**Found by** a model tester. With one dispatcher's default quota of restrictions, any change paused all requests for seconds.

**Cause.** A change exported the state and built the implementation anew on the execution thread, including an index with an entry for
each of the 4 million pairs of a restriction and a block.

**Fix.** `Authority::reconfigure` keeps that index, and applies only the blocks that a restriction gains or loses. Sorting the entries and loading
them in bulk was not tried: it would still rebuild everything, for every dispatcher's quota.

| One run each on a busy shared machine, 60,000 blocks, a change of one parameter | Longest wait | CPU time of the execution threads |
|---|---|---|
| Before | 4.16 s | 0.80 to 2.73 s |
| After | 0.04 s | 0.02 to 0.06 s |

**Tests.** `a_change_does_not_build_the_indexes_of_the_restrictions_again` in `execution`, and the vector `restrictions_follow_a_reconfiguration`.

**Cost.** A second way to build each implementation. A change still copies and validates every restriction's list of blocks.
