# The upgrade from 0.1.0 could leave a gap in the audit log

- **Found by:** A model tester, once. A model then reproduced it, also with checkpoints of 2 s (1 of 6 runs).
- **Symptom:** An observer that was behind the replicas' last snapshot when they stopped recorded a gap after the upgrade.
- **Cause:** 0.1.0 has no archive, and the new one starts after that snapshot. The upgrade steps did not wait for the observers.
- **Fix:** The steps in the changelog stop 3 replicas first, which ends ordering, and the rest once the observers have caught up.
  The new program cannot serve batches that the old one has deleted.
- **Test:** None in the project, because it needs the old program. With a lagging observer, 0 of 4 upgrades by the new steps had a gap, and 3 of 4 by the old ones.
- **Cost:** Trains also wait while the observers catch up.
