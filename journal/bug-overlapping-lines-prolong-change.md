# A change of blocks that were drawn on each other paused execution for seconds

- **Found by** a model tester, in the [comparison by intervals](bug-partly-shared-track.md). Correcting 4,803 lengths made a train wait 6 s.
- **Cause.** Each added line was compared with every near retired one.
- **Fix.** A line whose positions are unchanged is found in a hash set. Lines that move are still compared with all near ones, which is open.
- **Test.** `an_unchanged_line_is_not_compared_with_near_ones` in `crates/layout/src/drawing.rs`.
- **Cost.** None.
