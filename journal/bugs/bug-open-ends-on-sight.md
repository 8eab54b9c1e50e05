# A session opening ended on-sight movement inside an `Unknown` block

- **Found by:** A model tester.
- **Symptom:** A train was on sight in a permitted block whose last `Clear` was 13 s old. After `replace_keys` both clients allowed line speed there.
  If the sensor then recovered to `Occupied`, the flag did not return.
- **Cause:** An open judges detection at the logical time, which stops in an outage. The report was still `Clear` then, so the rules set no `is_on_sight`.
  Execution replaced that `Clear` by `Unknown` and left the flag, and the clients copied it.
- **Fix:** In both clients, a block that an open shows as `Unknown` stays on sight if it was. Entering it still needs the reply's own flag. A new process
  relies on no block before its first request. Setting the flag in execution was rejected: stored batches would no longer replay to their signed results.
- **Test:** `open_that_hides_an_old_clear_does_not_end_on_sight_movement` in both clients, and `TrainModel`.
- **Cost:** A train stays on sight until its next request, even if the sensor has recovered. Other clients need the new sentence of rule 12.1.
