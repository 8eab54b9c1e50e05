# Moved segments did not verify after a key replacement

- **Found by** a model tester.
- **Symptom:** Segments that were moved as the manual says failed with an invalid signature.
- **Cause:** The keys came only from a file of changes in the log's directory.
- **Fix:** A reader takes the links from the segment's snapshot and batches. A query for an added block or train takes the changes from the
  newest segment.
- **Test:** `verifies_a_new_key_without_a_file_of_changes`.
- **Cost:** None.
