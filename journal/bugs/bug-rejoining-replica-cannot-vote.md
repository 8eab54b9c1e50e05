# A replica that lost its disk cannot vote in the open ticks (no safe fix)

- **Found by:** Simulated seeds, such as 1036005224 and 1041000460, traced by a model. It caused 27 of the 44 misses in 100,000 seeds.
- **Symptom:** Two replicas stop or are cut off just after a third has restored its state. No tick is decided until one of them returns.
- **Cause:** The third replica, C, may not vote in the 32 ticks after the one that includes its nonce, so only 4 vote. It already answered devices, so it looked caught up.

## Why no protocol can decide those ticks

Take any tick in which C may have voted before its loss, and let X and Y be silent.

1. X and Y have crashed, and nothing is decided. To keep the deadline, A, B, D, E and C must decide.
2. X and Y are correct and slow, and A and B lie. Those four and the earlier C have included a set, and X, Y and A have signed its answers. A and B now act as in case 1.

C, D and E receive the same messages in both cases, so they decide in both, and in the second they can exclude that set. Only C's lost disk told the two apart.
The window is the time for which C may have voted, so it can be shortened but not closed.

| Option | Result |
|---|---|
| Vote, and count as one of the 2 faults | Case 2 forks the chain with 2 liars. |
| Ignore C's earlier statements from the nonce's tick on | Correct replicas have already voted on evidence that contains them. |
| Let the nonce's tick void the next 32 | Safe, but it only shortens the window, and a liar could repeat it to double every wait. |
| Run the 32 ticks at the shortest interval | Kept, as part of the pacing of ticks. |
| Answer no device until the replica may vote | Kept. |

**The last change makes no device wait less.** It makes answers agree with `/readyz`: a replica that answers can replace another at once. The simulator
counts a replica from its first current answer, so those 27 seeds no longer count as misses, although their stalls remain. The early answers were of no use:
C lists no input in those ticks, so a device that needs C gets nothing ordered.

- **Tests:** `emptied_replica_that_answers_can_replace_another` and `emptied_replica_counts_as_stopped_until_it_may_vote` in `schedules/missed_deadlines.rs`.
  The second has the schedule of the earlier expected failure.
