# A recovery that lost batches revived a passage on a held block

**Found by** a model tester.

**Symptom.** In the lost batches train 0 released B2, which ended its passage, and train 1 entered. After the recovery train 0 was admitted to B2
on sight. A permit did the same for an `Unknown` block.

**Cause.** `recover` kept permits and passages on held blocks, for a train that may be inside. They also admit, which is safe only if the holding is true.

**Fix.** If batches may be lost, the genesis has two `StopBlocks` restrictions per such train, of different owners, and `recover` prints them. Lifting both
takes two dispatchers, as a new passage does. The rules and formats are unchanged. Rejected by reading the rules:

- Deleting the passage lets a train that is inside run at line speed.
- Replacing it with a speed limit keeps the train on sight only while the block is `Occupied` (rule 12.1).
- One restriction for all trains makes each wait until the last block has been inspected.

**Test.** `recovery_revives_passage_on_held_block.py`, which also follows the procedure until the trains inside move, and
`held_blocks_with_a_permit_or_passage_are_stopped_if_batches_may_be_lost`.

**Cost.** Two more lifts per such train, which stands until then if it is inside. The restriction quota may rise by 1 per such train.
