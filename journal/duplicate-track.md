# Track that is drawn twice

## Problem

Two blocks for one piece of track share neither holders nor restrictions. A network's check found only a block that lay wholly on another area's track, and a change's check only a copy within 1 m.
Real layouts have separate blocks that are drawn close, so each stricter rule was counted on all pairs of the 7,738 imported blocks of Cologne.

## Options

| Rule | Pairs in Cologne | Result |
|---|---|---|
| Within 0.95 m for over 0.5 m | 43, up to 36 m long | Kept for a change, where a statement overrides it. A network has no statements, so it would refuse real partitions. |
| Within 0.95 m for over 50 m, or parallel (1:200) for over 5 m | 0 | Chosen for networks, but only between imports or at a track end. The generator's lines cross at any angle, and share up to 220 m: the plain rule refused 3 of 3 generated layouts of 60,000 blocks in 256 areas. |
| Within 2.5 m for over 0.5 m | about 1,450 | Rejected: most legs of switches |
| Within 2.5 m and parallel for over 50 m | 0 | Added for changes. Not for networks, since a generated layout of 6,000 blocks has one such pair. |

## What no rule can find

A layout is the only knowledge of the track. A copy that is drawn 4 m from its original has the same bytes as a real second track, and one without positions the same as any new line. So every rule that refuses
the copy refuses the real track, and a question about each added block would get the same answer for both. A source in which every position has moved equals one of a railway that is there, so `--origin-from` cannot tell either.
`a_copy_of_a_block_at_the_distance_of_a_second_track_is_a_duplicate` is an expected failure.

Only `change confirm` makes dispatchers name the restrictions that end on removed track. The replicas [refuse one that it has missed](bugs/bug-change-ends-unseen-restriction.md).
