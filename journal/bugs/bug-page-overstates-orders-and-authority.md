# The control room showed more than was proven

- **Found by:** A model tester, in a browser.
- **Tests:** `test_restriction_effects.py`, and the tests of orders and outages in `test_network_join.py` and `test_network_view.py`.

| Symptom | Cause | Fix |
|---|---|---|
| Half of an order read "In force", and a stop that missed its train had no warning | No part named the others | [Tags with areas](../order-tags.md) |
| Track beyond a stop, and every leg of a held switch, was green | The colour meant "held", by block | It means "permitted", by link. |
| A cut-off train under a stop read "Running" only | The state came from its last reply | Its row names a stop that this reply lacks. |
| A passing train hid the closure or the standing train behind it | A reply names the first obstacle | The rest of the ticket is searched. |
| A restriction in a station had no pixel at middle zoom | Its band lay under the neighbouring track | A square on top, where little of the band is visible |
| "Speed limit: none" before an area that is not live | Only live areas' limits were listed | "unknown in" that area |
| Spare identifiers counted as unknown trains | Every train outside the live areas counted | Only those last seen there count. |
| After a restart in an outage, a train "does not exist", and every closure was unknown | An area that had never reported had no trains, and might have had any part | The train is unknown, and only a tag needs an area. |
