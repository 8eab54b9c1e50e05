# Pairs that restart every 300 ms miss the deadline (open)

- **Found by:** A model tester.
- **Symptom:** Every 300 ms another pair is killed, and started 150 ms later. On busy cores a request waited 1.2 to 3 s.
- **Cause:** Busy cores delay a start, so the next pair stops before it has answered the new processes. Those then wait for its answers,
  up to `ANSWER_TIMEOUT`, because one may show that a disk is old. By then a third pair has stopped. The simulator shows this once the start
  is late; that the busy machine fails for the same reason is an inference.

| From a pair's start to the next pair's stop | Longest wait | With `ANSWER_TIMEOUT` = 0 |
|---|---|---|
| 150 ms | 0.58 s | 0.59 s |
| 80 ms | 0.91 s | 0.93 s |
| 30 ms | 4.7 s | 1.1 s |
| 10 ms | 8.8 s | 1.5 s |

- **Attempt:** Resuming on any 4 answers, the last column. It still misses, since a new process also needs up to 250 ms to catch up in a
  stalled cluster. It also lets a replica with an old disk vote again while the peers that hold its last votes are merely slow. That
  trades safety for the deadline, so it was not kept.
- **Why it stays open:** A new process cannot tell an intact disk from an old one whose later votes only the silent pair holds. For any wait that protects
  against the second case, a pair can stop just before it ends, and no 5 replicas ever vote together.
- **Test:** `pairs_that_stop_30_ms_after_the_last_pair_starts_keep_the_deadline` in `schedules/restarts.rs` is expected to fail.
- **No safe fix.** The two executions differ only in what the silent pair holds, so the argument for a [lost disk](bug-rejoining-replica-cannot-vote.md) applies to every finite wait.
  Only evidence outside the disk could tell them apart, such as a counter in shared memory that survives the process. That covers no power loss, was not built, and
  by the table would still leave 1.1 s.
