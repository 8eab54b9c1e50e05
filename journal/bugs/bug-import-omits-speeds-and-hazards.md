# An import gave unknown speeds, derailers and level crossings no limit

- **Found by:** A model tester with a signalling brief, and a review of `osm/speeds.rs`.
- **Symptom:** 5,993 of Cologne's 10,963 links had no line speed. Its 22 derailers and 1,093 crossing nodes became plain track, without a warning. A diverging branch could be faster than the straight one.
- **Cause:** Whatever the importer did not read counted as absent, and an absent speed as unlimited.
- **Fix:** Each of these [limits the speed](../../docs/layouts.md#speeds-of-an-import) and is reported, for both formats. So do limits for some trains, and switches with only 2 legs. Unknown top-level fields of RailJSON and speed signals are reported. `vumara dev` prints the warnings, which it discarded.
- **Test:** The tests named `..._limited_and_reported` in `crates/layout-import/tests`, and `a_diverging_branch_is_no_faster_than_the_straight_one`.
