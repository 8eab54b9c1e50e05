# A network's `lift` ended another order with the same identifier

- **Found by:** A model tester.
- **Symptom:** `stop B4 --id 7`, `close B1 --id 7` and `lift 7` ended both, with status 0. The blocks were in different areas.
- **Cause:** An order goes only to the areas of its blocks, so none refuses the identifier. A `lift` went to all.
- **Fix:** A `lift` without areas' serials first reads every area. It ends nothing unless all answer and agree on kind and reason, and then prints each restriction's own `lift`.
  A library that has imposed the order lifts only that kind, and waits for no area.
- **Test:** `lift_ends_no_other_order_with_its_identifier` in `crates/cli/tests/crossing/orders.rs`, and `python/tests/test_network_dispatcher.py`.
- **Cost:** One more round trip. While an area is down, such a `lift` needs `--serial` or `--area`.

**Two orders of one kind and reason still counted as one.** Now an order for several areas ends its reason with a hash of the whole order, and only equal tags show restrictions as its parts. A library lifts its own order only where it has imposed it, or finds its tag.
Refusing every such `lift` in several areas was rejected, since it would break `stop B2 B3 --id 5` and `lift 5`. A record on the console would not reach a second console.
The tests are the same one, and `test_lift_without_serials_ends_at_most_one_order`. An order of 0.4.0 for several areas, or one whose reason leaves no 17 bytes, needs the serials that the refusal prints.
