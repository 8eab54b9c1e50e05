# `recover` counted a former disk that the audit log proved outdated

- **Found by** a model tester, in 2 of 2 runs.
- **Symptom:** A replica's former disk was the third intact survivor, although the audit log held finalizations that this replica signed 10 s
  later. `recover` exited with 0, lost a certified closure, and revived a withdrawn passage.
- **Cause:** Only tick statements in other survivors counted as [evidence of a later run](bug-recover-counts-abandoned-directory.md), and
  not against a directory of version 1, which has no horizon.
- **Fix:** Finalizations count too, from the audit log and from survivors, and against directories of any version. The horizon alone would be
  the wrong bound: a starting replica finalizes batches above it. But it first syncs them, so a directory is outdated if the finalized tick is
  above both its horizon and every batch that it stores or names. The manual now says to leave out earlier copies and former disks.
- **Test:** `a_directory_is_not_intact_if_its_replica_finalized_a_batch_beyond_its_log`.
- **Cost:** None for a replica's last directory. A copy stays undetectable if no input holds a later signature of its replica.
