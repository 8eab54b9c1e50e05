# A stop does not reach a train whose rear is in an area that it has lost

- **Found by:** A model tester.
- **Symptom:** A train stands across a border, and loses its link to the area under its rear. A later stop or switch failure there never ends its permission. A train that restarts there likewise misses a stop that it has not stored.
- **Cause:** A block behind the front was permitted on its [last known state](../known-blocks.md), so that a train could leave a dead area.
- **Why no fix keeps that:** In one run the area is dead, and in the other only this train has lost it, and a dispatcher then stops the block. The train gets the same messages in both, and areas exchange none.
  So whatever lets it leave the first lets it ignore the stop of the second. A longer lifetime for the rear would only move the bound.
- **Wrong guess:** This fix was written for 0.5.0 and reverted, because a train across the border of a dead area then blocks the neighbour's track. That put a delay above a wrong permission.
- **Fix:** Every block under the train needs an unlapsed permission, as in one cluster. The stored blocks, their write barrier, and the limits that were derived after a reversal are gone from both clients.
- **Moving such a train:** By a [written order](../../docs/areas.md#a-train-across-the-border-of-a-dead-area), into blocks that the live area has granted, under a passage of two dispatchers.
  Letting that passage permit the rear was rejected. A reply does not say why a passage was given, so one for a stuck sensor would hide a stop under the rear again. A new command would be a permission for track that its signers know nothing of.
- **Tests:** `stop_under_the_rear_ends_the_permission_after_the_link_is_lost`, `block_under_the_rear_needs_an_unlapsed_permission` in both clients, and `dispatchers_move_a_train_that_stands_across_the_border_of_a_dead_area`.
