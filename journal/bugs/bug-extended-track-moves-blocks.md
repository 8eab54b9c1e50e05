# Extending an imported track at its beginning moved its blocks

**Found by** a model tester. A straight track with evenly spaced detectors got one more block at its beginning. The change added one at the end,
so held and speed-limited track became a block with no holder and no limit.

**Cause.** Names are numbered from the track's beginning. Positions were measured from there too, if the track had no geometry or gave the origin.

**Fix.** A track without geometry is measured from a detector, whose name selects the line on which it is drawn. With a geometry, the other tracks
determine the origin. If they do not, a track that has gained or lost blocks keeps none.

That left tracks whose ends or detectors all move alike, which [a later fix](bug-reimport-keeps-moved-blocks.md) addresses.

**Tests.** `a_track_that_begins_elsewhere_keeps_no_block` in `crates/layout-import/tests/reimport.rs`.

**Cost.** A change that renumbers every track with a geometry retires all their blocks. So does one that changes, on a track without geometry, the detector with the lowest name.
