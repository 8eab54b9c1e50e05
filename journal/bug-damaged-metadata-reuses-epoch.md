# A recovery reused the number of an epoch whose metadata was damaged

- **Found by:** A model tester, in 3 of 3 runs.
- **Symptom:** With the previous epoch's cluster file, `recover` exited 0 without a warning and wrote a second epoch 1. A certified closure was gone.
- **Cause:** Only the `metadata` file told the epoch of a data directory.
- **Fix:** Without metadata, the checksum of `log-manifest` tells it, because its seed includes the epoch. The next 1,024 epochs are tried.
  A verified link also proves its epoch.
- **Test:** `the_manifest_or_a_link_shows_a_later_epoch_without_its_metadata`.
- **Cost:** Up to 7,168 reads of the manifest of such a directory. One that has lost both files and holds no link of its epoch shows no epoch,
  because votes cannot be verified without their genesis. It needs `--epoch`, like an epoch of which no file is passed.
  The expected failure is `a_later_epoch_without_metadata_manifest_and_links_is_not_reused`.
