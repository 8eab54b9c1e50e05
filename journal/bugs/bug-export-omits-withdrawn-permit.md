# `audit export --block` omitted the withdrawal of a permit

**Found by** a model tester, from the code. The export showed a permit or passage, but not its end, and exited with 0.

**Cause.** It selected a command by the blocks that it names. `WithdrawOnSight`, `BeginRemoval`, a replacing permit and a deregistration name only the train.

**Fix.** The export follows each train's permit and passages, and selects such an input for their blocks.

**Test.** `exports_the_commands_that_withdraw_a_permit_or_passage_on_a_block`.

**Cost.** None.
