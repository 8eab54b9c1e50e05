# A moving switch proved its old position in a new epoch

- **Found by** a model tester.
- **Symptom.** A cut-off epoch commanded a switch. The Rust controller adopted the next epoch before the switch had unlocked, and that epoch permitted a train over the old position.
- **Cause.** The controller masked positions only before its first command, and otherwise relied on the pending command, which the new epoch lacks.
- **Fix.** It reports no position while `is_moving`.
- **Test.** `command_is_named_only_with_later_detections_and_without_a_movement`.
- **Cost.** A block's other switches show as undetected during a movement.
