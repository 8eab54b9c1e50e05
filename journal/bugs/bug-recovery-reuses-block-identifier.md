# After a recovery, one sensor's keys reported for another block

**Found by** a model tester: a lost change had added a block, a later change gave its identifier to another, and that occupied block was granted.

**Cause.** A device key depended only on the identifier and the generation.

**Fix.** The keys of a device that a recovered epoch adds follow from a secret that depends on that epoch. Reserving the lost identifiers
would not do, because `recover` may know nothing of the lost change. `inheritance.first_epoch` keeps the keys valid that earlier versions issued.

**Test.** `test_links_and_device_keys_of_a_lost_change_are_invalid`.

**Cost.** After repeating a lost change, its devices need new key files. Per input, a replica checks the roster once for each recovered epoch with a change; I did not measure that.
