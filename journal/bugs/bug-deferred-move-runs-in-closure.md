# A deferred `MoveSwitch` ran inside a closure

- **Found by:** A model tester.
- **Symptom:** A move waited for a dead controller. Dispatchers closed the block for the repair, and the restored controller moved the switch where staff worked.
- **Cause:** Only a release or a registration removed a pending command's positions.
- **Fix:** A closure removes them in blocks that no train holds. In a closed block, a move that would wait for a sensor, a controller or a trailed switch is cancelled (rule 31).
- **Test:** The vectors `closure_cancels_a_deferred_move` and `move_in_a_closure_is_never_deferred_for_a_repair`.
- **Cost:** Dispatchers repeat the move after the repair.
