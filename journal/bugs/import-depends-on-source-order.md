# An import depended on the order of its source

The same RailJSON objects in another order gave other block names and numbers, so a change retired unchanged track. The order decided the track or
switch that names a block, the order of links, ties for the origin, and which of two coincident detectors or stations counted.

Tracks and switches are now sorted by `id`, and points by position and name. Numeric order (`T9` before `T10`) would keep more names of
script-written files, but needs rules for every form of identifier. Byte order keeps the names of a file that is sorted by `id`.
In OSRD's two test networks no name, length or link changes, but block numbers do.

`every_permutation_of_a_source_has_the_same_digest` failed on its first seed before the fix. The OpenStreetMap reader already sorted its elements, and
its new permutation test passed without a change.
