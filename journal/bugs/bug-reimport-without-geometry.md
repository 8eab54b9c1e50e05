# A new import of track without geometry moved blocks

**Found by** a model tester. RailJSON without `geo` was imported again with one more detector. The change kept `T/3`, although that name now meant
other track, so held and speed-limited track had no holder and no limit.

**Cause.** A change keeps a block whose name, length, links and boundary positions are equal. The importer's names are running numbers, and it put
every boundary of such a track at one point. The same held for a `geo` of one point, or of points that coincide.

**Fix.** A track whose geometry is under 1% of its length is drawn as a line of its real length, so a boundary's position states where on the track it is.
Refusing changes to layouts with equal positions was rejected: hand-written layouts with stable names and no coordinates are valid.

**Test.** `a_new_detector_retires_the_renumbered_blocks_of_a_track_without_geometry` in `crates/layout-import/tests/railjson.rs`.

**Cost.** Such a source gets another digest, so the first change from a new import retires all blocks of those tracks. The OSRD samples and Cologne keep theirs.
