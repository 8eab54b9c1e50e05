# A zeroed or truncated archive raised no alarm, or served invalid proofs

**Found by** a model tester, in 2 of 2 runs with a zeroed first sector. After a truncation its observer once did not catch up; that did not repeat.

**Cause.** A lookup took a zeroed header for the file's end. Records had no checksum, so zeros within a signature were served. By the code, that explains the stall:
an observer rejects such a replica as a liar, and with 5 of them never gets the 3 claims that a gap needs.

**Fix.** New records have a checksum, in header bytes that were always 0. A replica serves only the records before the damage, and raises `ArchiveFailed` unless the
damage looks like an earlier process's interrupted last write.

**Test.** `a_zeroed_or_truncated_file_counts_as_damaged_and_serves_only_intact_records`. An archive from an old backup was also suspected, and is harmless:
`an_archive_from_an_old_backup_continues_after_a_gap_without_an_alarm`.

**Cost.** One hash per record written or served. Files of 8392d80 have no checksums until they are pruned.
