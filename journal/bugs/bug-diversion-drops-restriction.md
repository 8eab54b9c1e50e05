# Track that returned after a diversion had lost its restrictions

- **Found by** a model tester. One change replaced a speed-limited block by a longer diversion. The next added the block again, without the limit.
- **Cause.** Any longer route between the same ends counted as the same track, so the restriction dropped the retired block.
- **Fix.** The lengths must be equal, up to rounding. Otherwise the restriction keeps the retired block, and the second change is refused.
- **Test.** `track_that_a_longer_diversion_replaces_stays_restricted` in crates/change/src/restrictions/tests.rs.
- **Cost.** After restricted track is lengthened, its restriction must be imposed again before a block is added. [Equal lengths](bug-equal-diversion-drops-restriction.md) needed another fix.
