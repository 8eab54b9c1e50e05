# A new import kept blocks that had become other track

**Found by** two model testers. A straight track moved by one block at both ends, or all its detectors did. The change kept its blocks, so two
trains held one piece of track, and a speed limit covered the wrong one.

**Cause.** A layout did not record its origin, so `change prepare` guessed it, and took the move for a new origin. On a track without a geometry,
positions were measured from a detector, which hid a move of all detectors.

**Fix.** An import records its origin and its schematic boundaries (layout version 3), so the conversion is computed. A track without a geometry is
measured from its beginning, and its line depends on its length and on a detector's name and position. For a cluster without an origin the fit remains, but needs 2
tracks, and an unmoved boundary of a switch contradicts it too. If it fails, no block with a geometry is kept, and `prepare` says why.

The fit stayed wrong if most tracks moved alike, so [a later fix](bug-fitted-origin-keeps-moved-blocks.md) removed it.

**Tests.** `crates/layout-import/tests/reimport.rs`: `a_track_that_begins_elsewhere_keeps_no_block`,
`a_track_keeps_no_block_if_all_its_detectors_move_by_one_block`, and the two tests of parallel tracks.

**Cost.** Imports have a new format version and digest. A cluster of one track without an origin retires all its blocks at each import.
A track without a geometry retires all its blocks when its length changes.
