# An order for a crossing route omitted rebuilt track without a warning

- **Found by:** A model tester.
- **Symptom:** A change replaced a block by a diversion. `stop --route` then stopped the track on both sides, but not the diversion, and exited with 0.
- **Cause:** No change updates `routes.json`. The console followed the route's blocks to their successors, and dropped those whose track was removed, so no replica could answer `PartlyImposed`.
- **Fix:** `stop`, `close` and `limit-speed` say `INCOMPLETE` for such a route, and exit with 3. The console cannot know which track replaces the removed one.
- **Test:** `order_for_a_route_is_incomplete_if_a_change_has_removed_its_track`.
- **Cost:** None.
