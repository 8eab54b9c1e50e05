# Keys that were issued around a recovery locked devices out

**Found by** a model tester.

**Symptom.** In the manual's order, `keys issue` wrote a lost change's keys again. A failed `keys issue --generation 1` made a later recovery revoke the device's only keys. After a discard, replicas lacked the keys of an added device.

**Cause.** The provisioning file did not know the epoch. The revocation was recorded before the output was created. A key table from the discarded epoch wraps added identifiers under that epoch's secret.

**Fix.** `recover` and `recover sign` record the signed epoch, and keys that depend on an earlier one are refused. The output is created first, and generation 65,535 is refused. A discard renews the key files of the discarded epoch if the old one has added devices.

**Test.** `cli/tests/provisioning.rs`, `python/tests/test_recovery.py` and `a_key_file_of_a_discarded_epoch_is_renewed_if_the_old_epoch_has_added_devices`.

**Cost.** None.
