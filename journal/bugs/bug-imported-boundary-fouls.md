# Imported boundaries fouled the other leg

- **Found by:** A model tester with a signalling brief.
- **Symptom:** A train was permitted 200 km/h over a turnout, 0.2 m from the end of another train's permission.
- **Cause:** Synthesized detectors lay 25 m from a junction whatever its geometry, and RailJSON's were not checked.
- **Fix:** A junction's block contains its clearance, or the junction limits the speed. [import-safety](../import-safety.md) has the options.
- **Test:** `boundaries_lie_6_m_beyond_the_clearance_point_of_every_junction` and the 3 tests after it in `crates/layout-import/src/osm/tests.rs`, `a_fouling_detector_is_removed_unless_that_costs_a_track_for_a_train`, and `tests/cases/reimport_keeps_unsafe_import.py`.
