# A starting observer reported no gaps

- **Found by** a model tester, by reading.
- **Symptom:** While its threads started, an observer served `gaps` and `height` as 0. One such scrape would raise `VumaraAuditGap` for a day, for an old gap.
- **Cause:** The page was served before the log was opened.
- **Fix:** The log's position is published first. Omitting the gauges meanwhile was tried, and broke scripts that expect them in every response.
- **Test:** `the_first_scrape_has_the_height_and_gaps_of_the_log`.
- **Cost:** The first request waits until the log is open.
