# Delayed commands applied to a later restriction with the same identifier

- **Found by:** A model tester, in 3 of 3 runs with `lift` and with `permit-passage`.
- **Symptom:** Two consoles sent `lift N`, and their links stalled for 2 s. The owner lifted N, and another dispatcher imposed `stop-all --id N`.
  The two commands then lifted that stop. With `permit-passage --closure N`, they admitted a train into the new closure.
- **Cause:** `Lift` deleted only stored proposals, and nothing compared a command's date with the restriction's. `CompleteRemoval` and
  `ReinstateTrain` could reach a later removal of their train in the same way.
- **Fix:** [Rule 24](../../docs/authority-rules.md#24-serials), in execution, which knows heights and sessions. Both history checkers test it. Rejected:
  - Comparing every command with its object's creation: a prompt command's date is up to 1 s old, or 7 s with a client of 0.1.0, so an ordinary lift would fail.
  - Refusing a recently lifted identifier: that would refuse a stop order.
  - Dating a command by its session's previous one: in `lift 40 41`, the second command follows the stall, and only its reference height shows its age.
  - A new refusal, which released clients cannot decode, or `UnknownRestriction`, which would be false.
- **Test:** In `crates/execution/tests/replica/time.rs`, the three tests `delayed_*` and `deletions_are_bounded_and_an_evicted_one_still_fences_in_a_new_epoch`
  failed before. The tester's script and its control now hold in both modes.
- **Cost:** Up to 52 KiB in a snapshot, and 23 bytes per object with a fence. A connected client that has seen no height since a reuse must repeat its
  command, which no replica can tell from a delayed one. The imposing session never has to.
- **Not covered:** [A stall before the transmission](bug-stall-before-transmission-evades-fence.md), since fixed. [Deletions without a record](bug-unrecorded-deletion-leaves-no-fence.md). A delayed `RevokeKeys` can revoke a later generation, which relaxes nothing.
