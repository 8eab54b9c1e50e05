# A merged map kept disused track, and untagged copies lost their tags

- **Found by:** A model tester, from reports about osmium and Overpass.
- **Symptom:** A way whose newer version was `railway=disused` was imported as track. A node that an export listed with and without tags was refused with advice that then discarded all node tags.
- **Cause:** The reader filtered before it compared copies, and took any two unequal copies for versions.
- **Fix:** The second pass also collects the other copies of each track's way, and deleted nodes. An untagged copy with the same geometry and no other version number is ignored, and any other difference is refused. The error recommends `osmium time-filter` only if version numbers differ. A map with junctions and no node tag gets a warning.
- **Test:** `a_way_with_a_version_that_is_no_track_is_refused`, `an_untagged_copy_loses_no_tag` and `a_map_with_junctions_and_without_node_tags_is_reported` in `crates/layout-import/tests/pbf.rs`.
- **Limit:** A way that the newer extract simply lacks leaves no trace in the merged file.
