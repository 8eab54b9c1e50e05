# A restriction of 4,096 blocks kept any of them from changing

**Found by** a model tester. An area of over 4,096 blocks is imposed as full restrictions, and a change inside it was refused.

**Cause.** A restriction kept its retired blocks and gained the new ones, so every change exceeded the limit.

**Fix.** It now [drops blocks that are fully replaced](bug-change-drops-restrictions.md), so a change that keeps the number of blocks applies.

A split needs more blocks, so changes can extend a restriction to 4,992, which still fits in a reply. Beyond that the refusal says to impose
it again in parts. Moving the excess to a restriction that the replicas create was rejected: lifting the known identifier would then leave
track restricted under one that no dispatcher was told of.

**Tests.** `a_replaced_block_leaves_the_restriction_and_does_not_restrict_its_neighbor` and `a_restriction_grows_to_its_stored_limit` in
`crates/change/src/restrictions/tests.rs`, and `tests/cases/full_restriction_blocks_split.py`.

**Cost.** A restriction in the replicated state can be 22% larger.
