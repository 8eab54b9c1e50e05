# The files of replaced recovery keys could still sign a manifest

- **Found by:** A model tester, as part of [an earlier bug](bug-restored-recovery-key-signs-twice.md).
- **Symptom:** Two replaced key files move a device that has missed their replacement to a forged epoch. Keys are usually replaced because one is stolen, so one discarded file was enough.
- **Cause:** A key that had signed its replacement refused every other statement, but only by a record beside its private key.
- **Fix:** That signature takes the place of the private key in the file, in the same atomic write. An interrupted signing can still be repeated. A replacement has 2 signers, so at most one old file can sign.
- **Test:** `a_key_file_that_has_signed_its_replacement_holds_no_private_key`.
- **Limit:** Copies from before the replacement still sign, as do the files of a replacement by 0.4.0, and the old bytes may remain in a disk's free blocks.
  `a_device_that_missed_a_replacement_refuses_a_manifest_of_the_old_keys` uses copies, and stays an expected failure.
- **Cost:** Version 0.4.0 cannot read a retired file. Deleting the record by hand no longer revives a key whose replacement was abandoned.
