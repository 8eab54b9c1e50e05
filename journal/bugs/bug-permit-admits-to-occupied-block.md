# A permit admitted a train to an occupied block

**Found by** a model tester, on running clusters. A train held an undetected block ahead by a permit, and its sensor recovered to
`Occupied`. The client of 8392d80 entered the block. The current clients did so if it had a speed limit of at most 40 km/h. The control
room showed authority through it.

**Cause.** A regression of [an earlier fix](bug-on-sight-ends-inside-block.md), which set `is_on_sight` for such a block. That flag also
lets a train enter. Only the new clients compensated, and they took any low speed limit for a passage.

**Fix.** A permit sets `is_on_sight` only for `Unknown`, as in version 2. Under version 3, a held block in the permit has a ceiling of
40 km/h while it is `Occupied`. No client enters it.

**Tests.** The vector `held_block_stays_on_sight_until_its_release`, `permit_is_valid_for_one_passage`, and seeded violations for both checkers.

**Cost.** The reply no longer tells a train inside such a block to run on sight. [Its client does](bug-on-sight-ends-inside-block.md).
