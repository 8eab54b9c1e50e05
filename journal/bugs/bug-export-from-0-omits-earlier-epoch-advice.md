# `audit export --from 0` did not say why a recovered epoch is incomplete

- **Found by:** A model tester.
- **Symptom:** It exited with 1 and "the log starts after height N", although the log had the whole epoch.
- **Cause:** The status is right: heights and times continue across a recovery, so the interval includes batches of the earlier epoch, which the output lacks.
  Status 0 would also hide them from a query for a day with a recovery. But the message suggested a lost segment.
- **Fix:** It adds that the epoch starts there too, and that earlier batches need their own cluster file. A query without a start succeeds, as before.
- **Test:** `a_query_from_before_a_recovered_epoch_refers_to_the_earlier_epoch`.
- **Cost:** None.
