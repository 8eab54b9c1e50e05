# A replica that lost its disk answers devices before it may vote (open)

- **Found by:** Simulated seeds, such as 1036005224, traced by a model. It is the cause of 11 of 20 traced misses.
- **Symptom:** Two replicas stop or are cut off just after a third has restored its state. No tick is decided until one of them returns.
- **Cause:** The third replica may not vote in the 32 ticks after the one that includes its nonce, so only 4 vote. It already answers devices, and the
  simulator therefore counts it as caught up. `/readyz` does not.
- **Why it stays open:** Its earlier process may have voted in any open tick, and only the 2 faulty replicas may hold that vote. A second vote would make 3
  equivocators, which can decide a set both ways. No answer of a peer tells this case from the harmless one.

| Option | Obstacle |
|---|---|
| Vote, and count as one of the 2 faults | It trades safety for the deadline. |
| Start the 32 ticks at once | It only shortens the exposure, and a faulty replica could cause such bursts for ever. |
| Answer no device until the replica votes | The check would pass, and no device would wait less. |

- **Test:** `two_crashes_during_the_rejoin_of_an_emptied_replica_keep_the_deadline` in `schedules/missed_deadlines.rs` is expected to fail.
