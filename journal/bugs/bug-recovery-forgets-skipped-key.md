# A recovered epoch accepted a key that a discarded epoch had replaced

- **Found by:** A model, by reading [an earlier fix](bug-recovery-revives-key-of-discarded-epoch.md).
- **Symptom:** A change could install the replaced, possibly stolen key B again.
- **Cause:** Only links mark a key as used, and the new epoch has no link for B.
- **Fix:** The cluster file lists such keys as `inheritance.retired_keys`. Later recoveries keep the list.
- **Test:** `a_key_that_a_discarded_epoch_replaced_with_the_current_one_is_not_installed`.
- **Cost:** An optional field in the cluster file.
