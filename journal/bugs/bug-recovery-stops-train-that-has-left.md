# A recovery stopped a restarted Rust train that had left the area

- **Found by:** Making the planners of both clients equal. Only Python's test had the recovery's stop.
- **Symptom:** The train stood still, and kept a block in the recovered area, until the recovery's stop was lifted.
- **Cause:** The new epoch showed a block whose release it had lost. The process had sent that area no request that omitted it, so the block counted as held.
- **Fix:** A block that returns in a recovery counts as held only if the application names it.
- **Test:** `recovery_does_not_stop_a_restarted_train_by_a_block_whose_release_it_has_lost`
- **Cost:** One release per train and recovery.
