# The observer recorded a gap although an archive had the batches

- **Found by** a model tester.
- **Symptom:** After a network outage of 5 s, the observer resumed from a checkpoint as soon as 3 replicas without archives had responded.
- **Cause:** It counted 21 requests of any kind before a gap, including those that failed during its own outage, and did not wait for
  outstanding ones.
- **Fix:** Misses count per replica, and only while 3 responding replicas say that they have pruned the batch. Every replica that is not
  rejected must miss 3 times. After 2 minutes the gap is recorded anyway, so that a faulty replica cannot stop the log with a run that it
  never completes.
- **Test:** `waits_for_the_only_replica_with_an_archive`, `only_misses_while_3_replicas_respond_count`.
- **Cost:** A replica that hangs delays a real gap, and the first segment of a new observer, by 3 response timeouts (15 s).
