# `keys issue --devices-of` turned the keys of a lost change into another device's

**Found by** a model's code review, and independently by a model tester, for whom an occupied block was granted in 3 of 3 runs.

**Cause.** The option took only identifiers from the old file. After a recovery that lost a change, a later change gives those identifiers to other devices. A routine
rotation then gave a sensor valid keys for another block, which undid [the earlier fix](bug-recovery-reuses-block-identifier.md).

**Fix.** In a recovered epoch, the old keys of a device that a change added must be valid for at least one replica.

**Test.** `test_links_and_device_keys_of_a_lost_change_are_invalid`.

**Cost.** In such an epoch, an added device whose file predates the replacement of all 7 master secrets must be named instead.
