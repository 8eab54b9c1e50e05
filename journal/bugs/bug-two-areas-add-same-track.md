# Two areas added the same track

- **Found by:** A model tester.
- **Symptom:** Each area's consoles had their own copy of the public files. Both added a siding at one position, without a warning.
- **Cause:** A change was checked against the stored layouts of the other areas.
- **Fix:** `confirm` asks 5 replicas of each other area for its newest link, downloads a newer layout as a guest, and refuses if it can do neither. It checks again once the change is published, so of
  two concurrent changes at least one console warns. Areas exchange no messages, so nothing can prevent those.
  With `--neighbour-layout`, the change must also share no track with that area's stored layout, which two changes that moved a border did.
- **Test:** `confirmation_checks_against_the_current_layouts_of_other_areas` in `crates/cli/tests/crossing/changes.rs`.
- **Cost:** While an area is down, a layout change elsewhere needs its `--neighbour-layout`.

**A warning left both copies usable.** The console that sees the conflict, or cannot repeat the check, now stops the blocks that its change has added, and exits with 1. Their sensors get keys only afterwards.
The test is `two_areas_that_confirm_the_same_track_at_once_can_use_only_one_copy`.

That leaves a console which dies between its confirmation and this check: `two_areas_can_use_only_one_copy_if_a_console_dies_after_its_confirmation` is an expected failure. A refusal in advance is possible, and was not built. A console would
upload all but the last byte, and then read the other areas' proposals. That needs a new query without keys, since a dispatcher is a guest only in neighbours, and areas of 0.4.0 would not answer it.
