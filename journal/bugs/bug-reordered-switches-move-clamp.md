# A reordered list of switches moved a clamp

- **Found by** a model tester.
- **Symptom.** A change listed a block's two switches in the other order. The clamp moved to the other switch, and a train was permitted over it without detection.
- **Cause.** Both switches needed the same position indexes, so the permutation passed as two renames.
- **Fix.** `prepare` retires a block in which a switch's or position's name moves to another index. Keeping the cluster's order instead would leave a controller that follows the edited file with swapped detections.
  The replicas' check is unchanged, since stored changes must replay. The tester's change is now refused until the block is closed.
- **Test.** `a_switch_or_position_name_at_another_index_retires_its_block`.
- **Cost.** Swapping two names retires the block.
