# A restriction of 4,096 blocks kept any of them from changing (partly open)

**Found by** a model tester. An area of over 4,096 blocks is imposed as full restrictions, and a change inside it was refused.

**Cause.** A restriction kept its retired blocks and gained the new ones, so every change exceeded the limit.

**Fix.** It now [drops blocks that are fully replaced](bug-change-drops-restrictions.md), so a change that keeps the number of blocks applies.

**Open.** A split inside a full restriction is still refused, with its identifier. Moving the excess to a restriction that the replicas create was rejected:
lifting the known identifier would then leave track restricted under one that no dispatcher was told of.

**Tests.** `a_replaced_block_leaves_the_restriction_and_does_not_restrict_its_neighbor` in `crates/change/src/restrictions/tests.rs`.
`tests/cases/full_restriction_blocks_split.py` is an expected failure.

**Cost.** None beyond that of the other fix.
