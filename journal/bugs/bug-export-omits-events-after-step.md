# `export --to` omitted events after a step back

- **Found by** a model tester.
- **Symptom:** After a pause of 1.5 s, `export --to T` stopped at the first label above T, and exited with 0 although later batches had
  labels below T.
- **Cause:** The replay and the search for its first segment assumed ascending labels.
- **Fix:** A first pass over the labels finds the lowest and the highest selected height. It continues for a period beyond the last label
  within 2 s of the interval.
- **Test:** `a_query_by_time_agrees_with_a_plain_scan_or_is_refused`.
- **Cost:** The batches of a query by time are decoded twice.
