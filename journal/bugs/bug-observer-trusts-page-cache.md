# The observer trusted the page cache after a failed sync

- **Found by** a model tester.
- **Symptom:** `fdatasync` failed once on a full thin volume. The restarted observer continued the segment, which had a hole after a
  remount.
- **Cause:** Linux keeps the pages of a failed write and marks them clean, so the next sync wrote nothing.
- **Fix:** On resuming, the observer writes every record above the segment's synced length again before it syncs.
- **Test:** `writes_unsynced_records_again_when_it_resumes` counts the written bytes. The case
  `observer_trusts_page_cache_after_failed_sync` uses a real failing volume.
- **Cost:** About a second of records is rewritten at each start.
