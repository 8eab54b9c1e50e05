# A failure before the first scrape raised no alert

- **Found by** a model tester.
- **Symptom:** A replica's implementation panicked while it caught up. The counter's first sample was 1, and `VumaraExecutionFailed` stayed
  silent.
- **Cause:** `increase` needs an earlier, lower sample. Five other rules had the same form.
- **Fix:** Replicas export `vumara_uptime_seconds`. All six rules also fire for a counter above 0 while the uptime is within their window.
- **Test:** The last test in `deploy/alerts_test.yml`.
- **Cost:** None.
