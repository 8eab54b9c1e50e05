# A lift that stalled for over 7 s across the upgrade removed a later stop

- **Found by:** A model tester, in [the fix for shorter stalls](bug-upgrade-wait-evades-fence.md).
- **Symptom:** The owner's `lift 40` waited 9 s for its link. Meanwhile 40 was lifted, the cluster was upgraded and `stop-all --id 40` was imposed. The lift applied to that stop.
- **Cause:** Such a console states height 0, which had the exemption for an earlier client without a height.
- **Fix:** Only that client's reference height, 2^64 - 1, is exempt.
- **Test:** A new assertion in `command_from_before_the_upgrade_applies_to_no_object_from_after_it` failed before. The tester's script and its control hold.
- **Cost:** In an upgraded cluster, a console that waits over 7 s for its session must repeat a command that names a restriction or removal from after the upgrade.
