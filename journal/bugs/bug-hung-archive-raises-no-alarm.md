# A hung or damaged archive raised no alarm

**Found by** a model's code review.

**Cause.** Only a failed write raised `ArchiveFailed`.

**Fix.** So do 30 s without progress of the archive's thread, and a file that cannot be read or decoded, until it is pruned. Damage shows only when an observer asks for
that file. Records have no checksums, so damage that still decodes is noticed only by the observer, which asks another replica.

**Tests.** `an_archive_thread_without_progress_for_30_s_raises_an_alarm` and `counts_as_damaged_until_an_unreadable_file_is_pruned`.

**Cost.** None.
