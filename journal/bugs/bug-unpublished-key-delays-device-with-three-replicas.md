# A device waits while one of its 3 replicas has an unpublished key

- **Found by** simulated seed 1040019677, traced by a model. All devices of one client waited 3.2 s while ticks were regular.
- **Cause.** The client reached only 3 replicas, and one of them ran with a new key. One of the 2 dispatchers that publish links was on this client, and the other was cut off,
  so the client learned the key only when that isolation ended. Its connection to the replica followed 1.3 s later, probably after the backoff from a replica that breaks the protocol.
- **Fix** (`fb9d02a3`). The replicas [publish the link themselves](../link-publication.md), so it waits for no dispatcher. The last 1.3 s were not traced.
- **Test.** `device_keeps_the_deadline_while_one_of_its_3_replicas_has_an_unpublished_key` in `crates/simulator/tests/schedules/missed_deadlines.rs` runs the seed, and passes since then.
