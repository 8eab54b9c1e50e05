# Replicas pruned batches that their archives lacked

**Found by** a model tester: with `checkpoint_interval_ms = 100`, all 7 archives lacked 48 batches after a restart of all 7, and the audit log had a gap.

**Cause.** Nothing waited for the archive. It had one checkpoint interval to copy a batch from memory. The log dropped the batch even earlier, at the next stable
checkpoint, so a crash before the archive's next poll or sync lost it.

**Fix.** Memory keeps a batch until the archive has copied it, and the log until the archive has synced it. That ends at the limit on retained bytes, and while the
archive is disabled, has failed, or has hung for 30 s. Ordering still never waits for it.

**Tests.** `a_slow_archive_loses_no_batch_to_pruning_or_to_a_restart` blocks all 7 archives for 3 checkpoints. `pruning_waits_only_for_an_archive_that_works`.

**Cost.** The log is pruned up to about 1 s later. The archive syncs once more at a start and at a gap.
