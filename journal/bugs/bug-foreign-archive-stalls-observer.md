# Another cluster's archive stalled the observer

- **Found by** a model tester.
- **Symptom:** A trial cluster had used the archive volume. The real replicas served its batches, archived nothing, and were all rejected by
  the observer.
- **Cause:** Archive files named only the epoch and the height.
- **Fix:** File names include the cluster identifier, and other files are ignored with a warning. A file of an earlier release is renamed if
  its first finalization verifies.
- **Test:** `uses_only_files_of_its_own_cluster`.
- **Cost:** Another cluster's files are outside `max_mib` until the operator deletes them. An earlier release does not see the renamed
  files.
