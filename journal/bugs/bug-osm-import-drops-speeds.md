# The OpenStreetMap import dropped speed limits silently

- **Found by:** A model tester.
- **Symptom:** A turnout without `railway:turnout_side`, a slip or a crossing lost its speed tags, as 104 of 1,218 tagged junctions in Cologne did. `15 mph/40 mph` gave no limit, and `maxspeed:forward=0` the general one.
- **Cause:** Whatever the importer could not assign or parse counted as absent.
- **Fix:** The lowest speed applies wherever the map is unclear: to all links of such a junction, to a diverging branch that has no speed of its own, and among the numbers of any value. A warning names each unknown value.
- **Test:** `a_junction_whose_tags_name_no_branch_has_their_speed_on_all_links` and `an_unknown_value_gives_its_lowest_speed_and_a_warning` in `crates/layout-import/tests/pbf.rs`.
- **Cost:** The straight track of such a junction has the diverging speed. An existing cluster gets the limits from a new import, which changes them in place.
