# Separate short archive errors added up to a gap in the audit log

- **Found by:** A model tester, in the [fix for transient errors](bug-archive-read-error-counts-as-pruned.md).
- **Symptom:** All archives were unreadable for 6 s, three times, 20 s apart. An observer that returned during the third error recorded a permanent gap.
- **Cause:** The whole archive and its listing had one series of errors, which no successful read ended.
- **Fix:** Each file has its own series. It ends when the failed read succeeds. [A thread](bug-hung-read-retry-blocks-archive.md) retries that read every second, because the observer
  may get the batches from another replica and never ask again. A read of another height ends nothing, or a bad sector would never count as permanent.
- **Test:** `separate_errors_of_a_file_do_not_add_up` and `a_permanent_error_is_independent_of_other_files_and_heights`.
- **Cost:** One read a second per failing file, until 30 s after its last failed request.
