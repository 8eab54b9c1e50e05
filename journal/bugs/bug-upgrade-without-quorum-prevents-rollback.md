# An upgrade that never had a quorum prevented the rollback

**Found by** a model tester. It repeated on real processes when the old replicas stopped between a checkpoint's batch and its snapshot: after the
rollback, all 7 exited with `format_version=3, expected 1 to 2`.

**Cause.** The new program replayed the old log and saved the old state in a file of version 3. It also renamed the archive's files, which the old
program then ignored, and raised a manifest from version 1 to 2 when it added a spare segment.

**Fix.** A snapshot file has the version of its state. The manifest keeps the version that it had, and archive files keep their names.

**Tests.** `a_snapshot_of_any_state_version_is_saved_as_that_release_saved_it`, `uses_only_files_of_its_own_cluster` and
`a_log_of_an_earlier_version_keeps_that_version_until_its_segments_are_pruned`.

**Cost.** Each start verifies one finalization per archive file of the old release, until those are pruned.
