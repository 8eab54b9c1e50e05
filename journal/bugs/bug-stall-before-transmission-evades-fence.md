# A stall before a command's first transmission evaded rule 24

- **Found by:** A model tester, in [the fix for reused identifiers](bug-delayed-commands-hit-reused-identifier.md).
- **Symptom:** Two dispatchers ran `lift 40` while their links were stalled for 2 s. Meanwhile the owner lifted 40, and a third dispatcher imposed
  `stop-all --id 40`. The two commands then lifted that stop. `permit-passage --closure` and both libraries behaved alike.
- **Cause:** For 7 s after its call, a command takes the newest height at its transmission. The stalled open, probe or previous command executes after the reuse,
  and supplies a height above the fence.
- **Fix:** The header's `value`, which was 0 in commands, states the seconds from the call to the certification of that height. Execution goes back as many
  steps, each of which proves 1 s of real time, and compares that height with the fence. The proposal's expiry still uses the reference height.
  The console now reads its clock before it loads any file. The device protocol stays at version 2: old clients send 0, and new ones already need new replicas.
- **Rejected:**
  - Taking the height of the call after a wait of 1 s (tried). A shorter stall still passed, and three tests failed, because an outage could expire a proposal.
  - Placing every fence 8 steps after the reuse. It needs no client change, but blocks prompt commands for 8 s, and those of old clients for 15 s.
  - Naming the height of the object's creation. A new console can only query it after the stall, and would then name the later object.
  - Exempting the owner. Its first console can stall while a second one reuses the identifier.
  - Measuring the wait in batch times, which are finer than steps. They come from wall clocks, and prove no elapsed time.
- **Test:** `lift_that_waits_for_a_stalled_probe_passes_no_later_fence` and `lift_states_its_wait_for_a_session` in both clients,
  `lift_that_is_resent_in_a_new_session_states_the_wait_since_its_call`, `command_passes_a_fence_only_if_the_reuse_provably_precedes_its_wait` and
  `tests/cases/stalled_console_lifts_later_restriction.py` fail without the fix. Both history checkers compare the stated wait with real time.
  The tester's script and its control hold in all five modes.
- **Cost:** A console or idle client that names a reused identifier within about 2 s of the reuse must repeat its command, since steps cannot tell it from one
  that stalled briefly. The set-up of three tests did that: two now use distinct identifiers, and one repeats its `lift`.
  A command that states a wait, and is then delayed for about a minute, passes no fence at all.
