# A stop does not reach a train whose rear is in an area that it has lost

- **Found by:** A model tester.
- **Symptom:** A train stands across a border, and loses its link to the area under its rear. A later stop or switch failure there never ends its permission. A train that restarts there likewise misses a stop that it has not stored.
- **Cause:** A block behind the front is permitted on its [last known state](../known-blocks.md), so that a train can leave a dead area.
- **Status:** Open. No fix keeps that promise. In one run the area is dead, and in the other only this train has lost it, and a dispatcher then stops the block. The train gets the same messages in both, and areas exchange none.
  So whatever lets it leave the first lets it ignore the stop of the second. The console therefore says `NOT COVERED`, and names the `stop-train` that reaches the train through the area of its front.
- **Tried:** [Every block under the train needs an unlapsed permission](../../experiments/rear-needs-live-permission.patch), as in one cluster. That closes the gap, and deletes the stored blocks and about 300 lines.
  Both clients matched the permission model with it, and 150 seeds of networks passed with a stop check that includes the rear. But a train that is still across the border of a dead area after 20 s then brakes,
  and blocks the neighbour's track until that area returns. It was reverted, because it trades one promise for another. A longer lifetime for the rear would only move the bound.
- **Considered, with that promise kept:** The console could send that `stop-train` itself. It cannot tell this train from one that is connected, so it would also stop trains that may still approach the block, and it
  covers no switch. Having the train's front area ask the other needs messages between areas. Neither was built.
- **Test:** `stop_under_the_rear_ends_the_permission_after_the_link_is_lost`, an expected failure.
- **Reviewed again:** A switch fails without any console, so only the area or the train could carry the news to the front's area, and the train cannot reach the area. No fix for that case is possible while areas exchange no messages.
  For `stop`, `stop-all` and `limit-speed`, the console says `NOT COVERED` for every restricted train at a border, and when it cannot list them.
