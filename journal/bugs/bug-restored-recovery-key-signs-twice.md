# Restored or stolen recovery keys sign what their holders would not

**Found by** a model tester.

**Symptom.** Keys that were restored from copies signed a second manifest for one epoch. One stolen key completes an abandoned manifest. Two replaced keys move a device that has missed their replacement.

**Cause.** A key's file was its only record. A verifier has only the signatures and its own state.

**Fix.** `provisioning.key` records each epoch that `recover` has had signed, which stops restored keys on that machine. **The other two have no fix.** A completed manifest has the same bytes whether a thief or the second holder has signed. A device that has missed a replacement has the same state as in a history without one, in which it must accept that manifest. An expiry date would need a trusted clock on every device, and would lock out those that were switched off for longer. A device learns the replacement from its first correct replica.

**Test.** `keys_that_are_restored_from_copies_sign_no_second_manifest_of_an_epoch`. Expected failures: `one_stolen_key_does_not_complete_an_abandoned_manifest` and `a_device_that_missed_a_replacement_refuses_a_manifest_of_the_old_keys`.

**Cost.** None.
