# A replica verified every tick in the backlog of an outage

- **Found by:** Simulated seed 36000683, traced by a model.
- **Symptom:** A device that reached 3 replicas waited 1,193 ms after one of them had been cut off for 4.4 s.
- **Wrong guess:** That reading the messages took the time, so that only the simulator's links were at fault. With no cost for messages older than 1 s, the poll
  after a pause of 8 s still took 1,329 ms. That change of the model was dropped.
- **Cause:** The backlog's own heartbeats made each of its 4,000 ticks look current when it was read. The poll then verified the signatures of all of them, and skipped them.
- **Fix:** Ticks that lie over 256 above the replica's own and 128 below its peers' take no step. The poll takes 444 ms.
- **Test:** `replica_that_reads_the_backlog_of_a_long_pause_keeps_the_deadline`, unchanged. This fix alone left a wait of 1,072 ms, because the skip drops the pool
  and the client resent late. With paced ticks the backlog is a quarter as long, and 12 seeds wait 431 to 804 ms.
