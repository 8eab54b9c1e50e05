# After a rollback, a short archive file hid a longer one

**Found by** a model tester, from the code. A unit test showed it.

**Cause.** A lookup read only the file with the highest first height. An earlier release ignores the new program's files, so after an upgrade, a rollback and another
upgrade the two sets overlap. The observer then recorded a gap although the batches were there.

**Fix.** A lookup tries one file of each set.

**Test.** `a_short_file_hides_no_longer_one_that_was_written_after_a_rollback`.

**Cost.** None.
