# A recovery reused the number of an epoch whose metadata was damaged

- **Found by:** A model tester, in 3 of 3 runs.
- **Symptom:** With the previous epoch's cluster file, `recover` exited 0 without a warning and wrote a second epoch 1. A certified closure was gone.
- **Cause:** Only the `metadata` file told the epoch of a data directory.
- **Fix:** Without metadata, the checksum of `log-manifest` tells it, because its seed includes the epoch. The next 1,024 epochs are tried.
  A verified link also proves its epoch.
  Without the manifest, a sector's tag tells it. The tag hashes a position that is then unknown, but XXH3 of 8 bytes is a bijection, and only
  the right seed gives a plausible position. Without sectors, a snapshot's checksum tells it.
- **Test:** `the_manifest_or_a_link_shows_a_later_epoch_without_its_metadata`, `a_later_epoch_without_metadata_manifest_and_links_is_not_reused`
  and `a_sector_at_any_position_matches_only_its_seed`.
- **Cost:** Up to 7,175 reads of the manifest of such a directory, and of its snapshots if no sector matches. One that has none of these
  undamaged needs `--epoch`, like an epoch of which no file is passed.
