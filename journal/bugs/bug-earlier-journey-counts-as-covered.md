# The path of an earlier journey counted as the train's position

- **Found by:** A model tester, as a lead.
- **Symptom:** A train left its path in one area without deregistering, and registered in a second while it had no link to the first. The second area refused `stop-train`, and showed the train's block. The console still said that the order covered the train.
- **Cause:** A whole path in the areas with the order was proof by itself. But a registration changes nothing in other areas, so a train can have two.
- **Fix:** The console and both libraries say `NOT COVERED` if an area without the order shows a block of the train.
- **Test:** `holding_in_an_area_without_the_order_outweighs_a_path_of_an_earlier_journey`, in both clients.
- **Cost:** An undelivered release in such an area gives `NOT COVERED` too.

**Still open if the second area is dead, or the console has no keys for it.** The first area then shows the same as for a parked train. These options were rejected on paper:

| Option | Why not |
|---|---|
| A path counts only if the train has requested it since the order | A removal refuses every request, and its train is usually silent. No removal would be covered in a network with a distant area. |
| A train registers only once every area has answered | One dead area would keep every train from starting. |
| A train registers only once the areas that it has stored have answered | It misses a process that has another directory, and strands a hauled train behind a dead area. |

The expected failure is `path_of_an_earlier_journey_covers_no_train_in_an_area_that_is_not_asked`.
