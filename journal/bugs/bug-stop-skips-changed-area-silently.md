# A stop missed track in an area whose change the console lacked

- **Symptom:** A change gave an area a part of a route, or a block name that another area had retired. A console with older files stopped only the other area's track, and exited with 0.
- **Cause:** An order by names or routes goes only to the areas whose stored layouts have them, so that a distant area cannot delay it. Only a retired name made the console look further, and only where it had keys.
- **Fix:** After an order for a route or a retired name, it asks every other area whether its layout is current, which needs no keys. It reads a newer layout where it has keys, and otherwise says `NOT CHECKED`.
- **Tests:** `stop_reaches_an_area_that_has_declared_its_route_since` and `stop_is_incomplete_if_its_name_has_moved_to_another_area`.
- **Cost:** While an area is down, the console exits 2 to 4 s after it has printed the order's result. For a route the exit status stays 0, or none could succeed during a distant outage.
