# A crash left the stored blocks of an earlier journey

- **Found by:** Reading.
- **Symptom:** A registration, or an open that showed another process, invalidated the stored blocks. After a crash before that write, the next process relied on them.
- **Cause:** A thread per area wrote the files. The registration did not wait for it, and one area's new session could be stored before another area's blocks.
- **Fix:** A registration is sent only after those writes. A session is stored only after them: Rust's writers pass a barrier, and Python's areas share one writer for these files.
- **Test:** `registration_is_sent_only_after_the_stored_blocks_are_invalid`, `session_is_stored_only_after_the_blocks_of_another_store`, and `test_crash_at_any_time_leaves_no_usable_block_of_an_earlier_journey`.
- **Cost:** A registration waits for the disk if blocks are being written. A file that cannot be deleted at all still only causes a warning.
