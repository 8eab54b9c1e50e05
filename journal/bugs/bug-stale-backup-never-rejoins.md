# A backup made as the manual says could not rejoin

**Found by** a model tester: after a key replacement or a recovery, a replica that was restored from its backup never rejoined.

**Cause.** No procedure renewed the backup, so it had the replaced key or the old epoch. A replica must not adopt either from the network.

**Fix.** Both procedures end with a new backup, and the replacement of a replica states that condition. Only documents changed.

**Test.** The case `stale_backup_never_rejoins`, which follows the manual.

**Cost.** None.
