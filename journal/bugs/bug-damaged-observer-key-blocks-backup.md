# A first backup of a damaged `observer.key` blocked all later ones

- **Found by:** A model's review of an earlier fix.
- **Symptom:** Once the key was repaired, every update was refused, and so saved no further audit segment either.
- **Cause:** Of two files that differ in a few digits, the saved one always counted as intact.
- **Fix:** Each differing key is tried on its replica, and a differing index on 3. If that does not confirm the source, as for a wrapping key, the backup keeps both files,
  saves everything else, and exits with 1. A checksum was rejected: 0.4.0 refuses unknown fields, and existing files have none.
- **Test:** `a_first_backup_of_a_damaged_observer_key_does_not_block_the_intact_one`.
- **Cost:** In this case only, `backup` connects to replicas. A replica's master secret cannot be tried without a device's key, so that error now names the remedy, another `--output`.
