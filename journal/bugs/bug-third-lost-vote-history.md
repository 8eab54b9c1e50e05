# A third replica without vote history halts the cluster

- **Found by:** The project's long runs, and a model tester.
- **Symptom:** With 7 correct, connected replicas, of which 3 had been emptied or repaired before any of them had rejoined, no request was answered.
- **Cause:** Such a replica votes only after a tick that 5 others decide, and only 4 are left.
- **Fix:** **The halt remains, because no safe way out exists.** A repaired liar whose lie a peer proves no longer counts
  ([restart-time.md](../restart-time.md)). `vumara status` now names the cause and the procedure.
- **Test:** `status_names_the_cause_of_a_halt_by_3_emptied_disks_and_recover_loses_nothing` in `cli/tests/recover.rs`.
- **Cost:** None.

## Why the replicas cannot end it

Let 4, 5 and 6 be emptied, and let 0 and 1 be liars. Replicas 0, 1, 4, 5 and 6 may have decided a tick and certified its grants, while 2 and 3 heard nothing.
If 0 and 1 now hide that tick, the 5 others see exactly what they would see if it had never been decided. Any rule that resumes in the second case
resumes in the first, and then grants the same blocks again while the first trains still move. `vumara recover` is safe in both, because it stops all trains.

With at most 2 replicas faulty or emptied at a time, the other 5 decide the ticks of a rejoin as soon as they run. An emptied replica must count until it
has rejoined, also while crashes delay that: the argument above does not depend on why it has not.

Another model checked this argument, and found no gap. Waiting for all 7 does not help, because all 7 answer in both runs. Resuming under a stop of all trains
would prevent the collision, but would silently lose the certified grants and restrictions of the hidden tick, which only an operator may accept.
