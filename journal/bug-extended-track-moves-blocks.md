# Extending an imported track at its beginning moved its blocks

**Found by** a model tester. A straight track with evenly spaced detectors got one more block at its beginning. The change added one at the end,
so held and speed-limited track became a block with no holder and no limit.

**Cause.** Names are numbered from the track's beginning. Positions were measured from there too, if the track had no geometry or gave the origin.

**Fix.** A track without geometry is measured from a detector, whose name selects the line on which it is drawn. With a geometry, the other tracks
determine the origin. If they do not, a track that has gained or lost blocks keeps none.

**Still open.** If both ends of the origin's track move alike, it has the same blocks and positions as before. For a source of that one track the two
layout files are equal, so no comparison can tell. A fix needs the detectors' names in the layout and in changes, which is a new version of both formats.

**Tests.** `a_track_that_begins_elsewhere_keeps_no_block` in `crates/layout-import/tests/reimport.rs`, and the expected failure after it.

**Cost.** A change that renumbers every track with a geometry retires all their blocks. So does one that changes, on a track without geometry, the detector with the lowest name.
