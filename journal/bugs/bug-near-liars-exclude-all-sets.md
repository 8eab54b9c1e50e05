# Two near liars excluded every correct set beside one distant replica

- **Found by:** A model tester.
- **Symptom:** With one replica 60 ms away, nothing was answered for as long as the liars echoed all sets as absent.
- **Cause:** The liars counted among the 4 nearest peers, so the hop bound was that of one site. Exclusions at most doubled it, and the distant echo stayed late.
- **Fix:** The bound rises while a window of ticks lacks 5 common owners: see [progress](../progress.md).
- **Test:** `near_liars_cannot_exclude_correct_sets_beside_a_distant_replica` and the 3 tests after it in `simulator/tests/schedules/progress.rs`.
- **Cost:** 4 bytes per heartbeat. After an outage in which liars kept ticks running, the bound can be up to 112 ms for a few ticks.
