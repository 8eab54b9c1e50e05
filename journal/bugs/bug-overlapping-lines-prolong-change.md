# A change of blocks that were drawn on each other paused execution for seconds

- **Found by** a model tester, in the [comparison by intervals](bug-partly-shared-track.md). Correcting 4,803 lengths made a train wait 6 s.
- **Cause.** Each added line was compared with every near retired one.
- **Fix.** A line whose positions are unchanged is found in a hash set.
  Other lines are still compared with all near ones, but replicas count those comparisons, stop after 2,097,152, and refuse the change with
  `TooManyOverlappingLinks`. No incomplete result is used, so no restriction or holder is lost. Batches of the released rules have no limit, and replay as before.
- **Test.** `an_unchanged_line_is_not_compared_with_near_ones` and `no_line_is_compared_beyond_the_budget` in `crates/layout/src/drawing.rs`, and
  `a_change_that_moves_too_many_overlapping_links_is_refused` in `crates/change/src/restrictions/tests.rs`.
- **Cost.** A change that moves about 900 links which all overlap must be divided. Moving all 60,000 blocks of a generated network needs under half the limit.
  `change prepare` does not predict the refusal, and its own comparisons have no limit. [Other quadratic work](bug-uncounted-work-prolongs-change.md) was found later.
