# A slow sync at a restart left a permanent gap in the audit log

**Found by** a model tester, in 4 of 4 runs in which all 7 replicas restarted with syncs of 4 s, while the observer was 30 s behind.

**Cause.** Until the archive had listed its files, a replica said that their batches were pruned. [An earlier fix](bug-pruning-outruns-archive.md) put a sync before
that point, so it lasted long enough for the observer to accept a gap.

**Fix.** The files are served before the sync. Until they are listed, a request for a pruned batch fails as if the replica were down, unless the listing fails or hangs for 30 s.

**Tests.** `serves_its_files_although_the_sync_at_its_start_fails` and `no_batch_counts_as_pruned_before_the_archive_is_listed`.

**Cost.** An observer that asks in a replica's first 100 ms reconnects once.
