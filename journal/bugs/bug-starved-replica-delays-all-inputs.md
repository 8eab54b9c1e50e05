# A needed replica without enough processor time made inputs wait for seconds

- **Found by:** A model tester.
- **Symptom:** With 2 replicas crashed, and an eighth of a core for one of the others, waits reached 6.7 s at 1x.
- **Cause:** Ticks became shorter whenever a replica fell silent, and never longer than 32 ms. Its votes also waited for its device and execution threads.
- **Fix:** The interval follows [what that replica states to need](../starved-replicas.md), and ordering has priority.
- **Test:** `needed_replica_with_an_eighth_of_a_core_delays_no_input_by_500_ms` in `simulator/tests/schedules/throttled_replicas.rs`.
- **Cost:** Liars can double the interval while they delay no tick. The other threads yield to other processes on a replica with up to 2 cores.
- **Open** beside liars that abstain: `liars_that_abstain_keep_the_deadline_beside_an_eighth_of_a_core` is an expected failure.
