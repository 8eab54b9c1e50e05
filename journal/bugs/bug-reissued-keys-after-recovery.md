# After a lossy recovery, `keys issue` wrote the same invalid keys again

**Found by** a model tester. A recovery lost a change that added a dispatcher. After the change was repeated, the offline machine issued keys that no replica accepted.

**Cause.** The keys of added devices depend on the epoch's cluster file, and the recovery procedure did not renew that machine's copy.

**Fix.** The procedure does now. An offline program cannot detect that its files are of an earlier epoch, so there was no change in the code. [A later fix](bug-keys-around-a-recovery-lock-devices-out.md) records the epoch.

**Test.** `test_links_and_device_keys_of_a_lost_change_are_invalid` now issues the keys in a separate directory. With only the new `changes.bin` that is refused,
and with both files the keys work. No test can fail for the missing sentence.

**Cost.** None.
