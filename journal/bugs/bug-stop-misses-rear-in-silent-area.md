# A stop did not reach a train whose rear was in an area that it had lost

- **Found by:** A model tester.
- **Symptom:** A train stood across a border, and lost its link to the area under its rear. A later stop or switch failure there never ended its permission. Likewise, a train that restarted there missed a stop that it had not stored.
- **Cause:** Both clients permitted a block behind the front on its last known state, for any length of time.
- **Fix:** Every block under the train needs an unlapsed permission, as in one cluster. That deletes the last known states and their file. [What a train may assume](../known-blocks.md) has the options.
- **Test:** `stop_under_the_rear_ends_the_permission_after_the_link_is_lost`, and the permission model of both clients. The simulator and the load generator no longer exempt the rear.
- **Cost:** A train that is still across the border of a dead area after the lifetime, 20 s, brakes and waits for that area. It blocks the neighbour's track meanwhile.
