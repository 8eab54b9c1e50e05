# Moving many line ends prolonged a change quadratically

**Found by** a model's code review. For 60,000 blocks of which 30,000 line ends move, listing the replacements took 2.2 s, during which execution pauses.

**Cause.** Every group of blocks that lost an end was compared with every group that gained one.

**Fix.** A bounding volume hierarchy, in `layout/src/extent.rs`. The same call takes 0.42 s. Both figures are single runs of a test build on a busy machine.

**Test.** `moving_30_000_separate_line_ends_transfers_no_track` in `crates/layout/tests/change.rs` checks the result at that size.
`separate_extents_are_not_compared` in `layout/src/extent.rs` times out if all pairs are compared.

**Cost.** None.
