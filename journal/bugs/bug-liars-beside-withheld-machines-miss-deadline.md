# Beside liars, a machine that its host starves still misses the deadline

- **Found by:** A model tester, at full size. **Open.**
- **Symptom:** With 2 liars in every area and synchronized devices, the longest waits were 1,128, 916 and 4,132 ms.
- **Cause:** Hosts withheld two thirds of the time of one or two needed replicas. Ticks then took 400 to 600 ms, mostly in the timeouts and ballots that the liars force. [The phases](../full-size-phases.md) have the figures.
- **Tried:** The [pace for starved replicas](../starved-replicas.md) and [cheaper ticks](../tick-cost.md). Before them, one run on similar machines gave 4,926 ms.
- **Script:** `scenarios/full_size/liars.toml`. In the simulator, `liars_that_abstain_keep_the_deadline_beside_an_eighth_of_a_core` is an expected failure of the same kind.
