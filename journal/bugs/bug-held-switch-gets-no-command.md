# A switch in a held block got no command

- **Found by:** The implementers' readings of the rules, by models.
- **Symptom:** After the deletion of a clamp, a repaired jam or the start of control, the holder waited before a wrongly set switch until a dispatcher recalled the block.
- **Cause:** Only a grant commands a switch.
- **Fix:** Rule 32 [recalls such a block](../stuck-trains.md#a-switch-in-a-held-block), and its next grant commands the switch.
- **Test:** The vector `misaligned_block_is_recalled_and_then_commanded`.
- **Cost:** Each request checks its retained controlled blocks. Another train may take the block in between.
