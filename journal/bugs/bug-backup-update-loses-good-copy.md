# An update of a backup destroyed its only good copy

- **Found by:** Two model testers.
- **Symptom:** `vumara backup` printed "Saved" after it had replaced a saved segment with that of a new log, dropped a manifest, joined two logs, or saved an empty key. It kept a damaged copy
  although the source was intact, and copied a segment that a running observer then closed. A replica's backup lacked the links in its data directory, so an offline restore asked for a replaced key.
- **Cause:** The update replaced entries by name, trusted every source but three, and took an object of the right length for intact.
- **Fix:** Each key and public file is loaded before it is saved, and may not know less than the saved one. Changes and statements are merged with the saved ones. A segment replaces only one whose
  batches it has, and is added only after the one that it follows. Otherwise the backup stays unchanged. A damaged file of the log keeps its saved copy, and gives status 1.
  Every update hashes the saved files, and copies the damaged ones again. `restore` no longer withholds a whole log for one damaged segment.
  A third tester found that the first version took the segment after a damaged one for another log, and so saved no later one. A damaged segment with its saved copy's header now counts as saved.
- **Test:** `crates/cli/tests/backup_updates.rs`, which damages each file in four ways on both sides.
- **Cost:** An update reads up to 4 GiB of unchanged segments, chosen at random, and compares the length of the others. So it can miss a changed bit in a larger log for several updates.
  After the loss of a log, the hourly update fails until the log is restored or gets another `--output`.
