# A replica reads the whole backlog of an outage in one poll (open, simulated only)

- **Found by:** Simulated seed 36000683, traced by a model.
- **Symptom:** A device that reached 3 replicas waited 1,193 ms after one of them had been cut off for 4.4 s.
- **Cause:** The simulated links delivered every message of those 4.4 s at once, and reading them took 840 ms of processor time.
- **Why it stays open:** A receiver must read a message to learn that it is stale, so only the sender can drop it. The real transport does, after 200 ms without
  feedback. The simulator's harsher links also test safety against old messages, so they were not changed.
- **Test:** `replica_that_reads_the_backlog_of_a_long_pause_keeps_the_deadline` in `schedules/missed_deadlines.rs` is expected to fail.
