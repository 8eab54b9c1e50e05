# A hung retry of a read stopped the archive's writer

- **Found by:** A model tester, by reading [an earlier fix](bug-separate-archive-errors-add-up.md).
- **Symptom:** While the read of one old file hung, the archive copied no new batch. By the code, pruning goes on after 30 s, so that archive then has a gap. Ordering does not wait.
- **Cause:** The writer's thread also retried failed reads, and a file that has failed is the likeliest to hang.
- **Fix:** The retries have their own thread.
- **Test:** `a_hung_retry_of_a_read_does_not_block_the_writer`, with a FIFO as the file.
- **Cost:** One more thread per replica.
