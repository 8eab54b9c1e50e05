# A new track without a geometry can be refused as a duplicate

- **Found by** a model tester, in the [fix for diversions](bug-equal-diversion-drops-restriction.md).
- **Symptom.** Beside 12 restricted tracks, 0.4% of the names for a new track were refused, and 11% if all tracks had one placeholder point.
- **Cause.** Such tracks are drawn on lines that a hash selects, and the replicas take those positions for real.
- **Fix** (`7b73349d`). An import marks those boundaries as [nominal](../layout-successions.md), and they are never compared. The check stays, because without it two trains can hold one track.
- **Test.** `a_new_track_without_a_usable_geometry_overlays_no_other` in `crates/layout-import/tests/reimport.rs`.
