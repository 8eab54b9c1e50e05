# A deletion without a record leaves no fence

- **Found by:** A model developer, as three gaps in [the fix for reused identifiers](bug-delayed-commands-hit-reused-identifier.md).
- **Cause:** Rule 24 fences an object only if the state lists the deletion of an earlier one with its identifier.

| Gap | Symptom | Result | Test |
|---|---|---|---|
| A deletion before the upgrade | Sessions survive the upgrade, so a pending `Lift` reached a restriction that reused the identifier afterwards. | Fixed. A command that is dated before the upgrade applies to no object from after it. | `command_from_before_the_upgrade_applies_to_no_object_from_after_it` failed before. |
| `recover`'s stop orders | None. A client closes a connection to another epoch before it sends an input. | Not reachable | None |
| An object that only lost batches had | No command crosses the recovery. But a `Lift` for that object that is called in the new epoch, and then delayed, applies to a restriction that takes the identifier meanwhile. | Fixed later, by [serials](../serials.md) (`cc29f8ba`) | `lift_of_a_restriction_that_a_recovery_lost_applies_to_no_later_one` |

- **Why the first fix left it open:** The recovered state cannot tell a lost identifier from a new one, so every later object would need a fence at its creation. A console's `lift`
  within 2 s of any `stop` would then fail for the rest of the cluster's life. That was not built. A command that is called over 4,096 deletions after that of its object had the same gap, and so had [one that is called after the upgrade](bug-upgrade-wait-evades-fence.md).
  What remains is [a stall of up to 2 s](bug-stalled-lift-deletes-first-use.md).
- **Cost:** 8 bytes in the snapshot section of rule 24. In an upgraded cluster, 23 bytes for each restriction or removal from after the upgrade.
