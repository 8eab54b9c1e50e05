# A stall before a command's first transmission evades rule 24 (open)

- **Found by:** A model tester, in [the fix for reused identifiers](bug-delayed-commands-hit-reused-identifier.md).
- **Symptom:** Two dispatchers ran `lift 40` while their links were stalled for 2 s. Meanwhile the owner lifted 40, and a third dispatcher imposed
  `stop-all --id 40`. The two commands then lifted that stop. `permit-passage --closure` and both libraries behave alike.
- **Cause:** For 7 s after its call, a command takes the newest height at its transmission. The stalled open, probe or previous command executes after the reuse,
  and supplies a height above the fence.
- **Attempt:** In Rust, a command that had waited 1 s took the height of its call. The test's stall of 2 s is then fenced, but a shorter one is not.
  Three tests in `command_dates.rs` failed, because every command that meets an outage of 1 s gets an old date, which can expire its proposal. It was not kept.
- **Not tried:** A new console has no height from before its call, so no date can close the gap. The command would have to name the object that its sender saw,
  for example by the height of its creation. That changes the commands and their replies.
- **Test:** `lift_that_waits_for_a_stalled_probe_passes_no_later_fence` in `crates/client/tests/command_dates.rs`, an expected failure.
