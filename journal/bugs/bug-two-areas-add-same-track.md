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

**That left a console which died before the check, or whose download failed.** The latter checked its old layout, and exited with 0. The replicas now impose the stop with the change itself
(`ChangeChecks::first_stop_id`), and the console lifts it after the check. The tests are `two_areas_can_use_only_one_copy_if_a_console_dies_after_its_confirmation`,
`a_console_that_cannot_download_its_change_fails_and_leaves_the_track_stopped` and `a_change_stops_its_added_blocks_or_is_refused`.

- **Rejected:** Reading the other areas' proposals needs a query without keys. A check in `keys issue` runs offline, on stored layouts. A stop in advance cannot name a block that does not exist.
- **Cost:** Replicas of 0.4.0 do not know the command, so an area adds track with the console of its own release.
