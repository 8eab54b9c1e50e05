# A deferred `MoveSwitch` ran inside a closure

- **Found by:** A model tester.
- **Symptom:** A move waited for a dead controller. Dispatchers closed the block for the repair, and the restored controller moved the switch where staff worked.
- **Cause:** Only a release or a registration removed a pending command's positions.
- **Fix:** A closure removes them in blocks that no train holds. In a closed block, a move that would wait for any reason is cancelled (rule 31). A first fix listed the reasons, and missed a recovery's stop.
- **Test:** The vectors `closure_cancels_a_deferred_move`, `move_in_a_closure_is_never_deferred_for_a_repair` and `move_in_a_closure_waits_for_no_lift_or_report`.
- **Cost:** Dispatchers repeat the move after the repair.
