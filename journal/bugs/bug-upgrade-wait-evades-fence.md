# A lift that stalled across the upgrade removed a later stop

- **Found by:** A model tester, in [the fix for unrecorded deletions](bug-unrecorded-deletion-leaves-no-fence.md), in 9 of 9 runs.
- **Symptom:** Restriction 40 was lifted before the upgrade. Two consoles ran `lift 40` on stalled links, and lifted a later `stop-all --id 40`.
- **Cause:** The upgrade's height was compared with the reference height, which a stalled command obtains late, and not with the call height.
- **Fix:** It is compared with the call height.
- **Test:** `command_from_before_the_upgrade_applies_to_no_object_from_after_it` had asserted the wrong result for such a command. Corrected, it failed before the fix.
  The tester's script holds for consoles that start before or during the upgrade.
- **Cost:** For about 2 s after the upgrade, a new console may have to repeat a command that names a new object.
- **Later:** [Serials](../serials.md) cover a command that is called after the upgrade, when its object no longer exists, and one without a height from an earlier client.
  What remains is [a stall of up to 2 s](bug-stalled-lift-deletes-first-use.md). [A stall of over 7 s](bug-long-stall-evades-upgrade-fence.md) needed another fix.
