# Queries by time were wrong around a pause

- **Found by** a model tester.
- **Symptom:** For a time in the middle of a pause of 8 s, `audit holder` named a train that was answered only afterwards, and `export
  --from` omitted its grant. Both exited with 0.
- **Cause:** A batch is labelled when its sets are sent. Up to 32 ticks are open at a pause, and are decided after it with labels from
  before it.
- **Fix:** Labels are signed and cannot change, so the queries detect the pause: a jump of the highest label above the tolerance. A time
  from the first open batch to the end of the jump is refused, with the heights to ask for. This needs no record by the observer, so it
  applies to old logs too.
- **Test:** `a_query_by_time_agrees_with_a_plain_scan_or_is_refused` compares 640 intervals in 16 random logs with the true times.
- **Cost:** A query by time first reads the labels of up to two earlier segments. It is refused within a pause, even if the block did not
  change, and within the log's last 32 ticks. A pause below the tolerance still shifts a time by as much.
