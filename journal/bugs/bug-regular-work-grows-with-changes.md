# Regular work grew with proposals, changes and requests for the layout

- **Found by:** A model's review of the code.
- **Symptom:** An unconfirmed change of up to 16 MiB stayed in every snapshot. An observer verified all changes twice a second, and built `/v1/layout` for each request, which had to arrive within 30 s.
- **Cause:** Only the next proposal deleted expired ones. The observer reloaded its files to see whether they had changed.
- **Fix:** Each batch deletes them. The observer compares the files' metadata, builds the layout once, and skips requests whose connection has ended. Both timeouts grow for a large layout.
- **Test:** `an_expired_proposal_leaves_the_snapshots_except_in_version_4`, `files_are_loaded_once_per_change_and_again_after_a_failure`, `a_large_response_may_take_longer_than_the_timeout`. The cache and the control room's timeout have none.
- **Cost:** The observer keeps the compressed layout in memory. [Applied changes still stay in the snapshots.](../stuck-trains.md#still-open)
