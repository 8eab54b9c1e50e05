# On a full disk the observer exited before `--max-log-mib` freed anything

**Found by** a model's code review.

**Cause.** The limit deletes only after the alarm has lasted a minute. The first failed write ended the process, and each start began that minute again.

**Fix.** With under 128 MiB available and segments that the limit will delete, the observer records nothing until they are deleted, and then fetches
the batches from the replicas' archives. A start no longer rewrites an unchanged file of changes.

**Test.** `waits_on_a_full_disk_only_until_the_size_limit_frees_space`.

**Cost.** The control room is stale during that minute.
