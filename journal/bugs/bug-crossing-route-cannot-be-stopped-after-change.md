# A route across a border could not be stopped after a change

- **Found by:** A model tester.
- **Symptom:** After a change had split one of its blocks, `stop --route` sent nothing to that area, however often it was repeated.
- **Cause:** `routes.json` keeps the first identifiers, and the selection refused a retired one.
- **Fix:** The selection follows the successions. A prefix or rectangle is also no longer silent about an area that may have gained matching track: one with keys gets the full timeout and then counts
  as not sent, and one without is asked for its newest link. A rectangle says so if damaged files have changed its origin.
- **Test:** `stop_follows_a_route_and_a_prefix_through_a_change` and `rectangle_names_the_origin_that_replaces_a_damaged_one` in `crates/cli/tests/crossing/orders.rs`.
- **Cost:** With a dead area, an order by prefix or rectangle exits with 5.
