# Adding one track to an imported source retires every block (open)

**Found by** a model tester. The change is refused unless the whole network is closed and free, so nothing unsafe follows.

**Cause.** The importer centres its projection on the median track, so a new track can move every boundary. A block whose positions differ is retired.

| Considered | Why it was not taken |
|---|---|
| A fixed projection | Every existing cluster would have all blocks retired by its next import, also one that keeps the median. |
| An origin rounded to whole degrees | The same, and the origin still jumps at a border. |
| Fit an offset between the two layouts in `change prepare` | One more detector on a straight line renumbers equal blocks, which looks like an offset. That brings back [a wrong answer](bug-reimport-without-geometry.md). |

None was built. What is left to try is a layout that records its origin, so that `change prepare` can project the new one onto it. That is a new layout
version, and needs a way to find the origin of an existing cluster.

**Test.** `tests/cases/reimport_retires_unchanged_blocks.py`, an expected failure.
