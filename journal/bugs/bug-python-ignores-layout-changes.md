# Python's networks kept each area's first layout

- **Found by:** A model tester.
- **Symptom:** After a layout change, a Python train could not name the new track or a new border, and `is_train_covered` was false for good. A train in one cluster could compute its distance with neither layout.
- **Cause:** `load_network` read only `layout.bin`, and a train accepted only the layout of its session.
- **Fix:** `layout_changes.py` applies the differences in `changes.bin`. Nobody signs those, so it encodes the result and compares the digest with the newest link's. A distance accepts each layout of the verified chain, and counts up to the first block that it lacks, as in Rust.
- **Test:** `python/tests/test_changed_topology.py`, `test_stop_in_every_area_covers_the_train_after_a_layout_change`, and `test_any_layout_of_the_cluster_gives_the_distance_over_its_blocks`.
- **Cost:** A changed layout is parsed twice. If the differences are missing or wrong, the client warns and uses `layout.bin`, since programs of 0.4.0 may have replaced that file by an export.
