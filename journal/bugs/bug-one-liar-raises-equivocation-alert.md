# One liar could raise the critical equivocation alert against a correct replica

- **Found by:** A model's review of the documents.
- **Symptom:** `VumaraReplicaEquivocated`, whose response is to stop the accused replica, fired on one replica's metric.
- **Cause:** The rule had no threshold. Prometheus cannot verify the proof behind the metric.
- **Fix:** The critical alert needs 3 replicas. Each replica passes on the first proof that it verifies, so a real one reaches them. One or two
  claims raise the warning `VumaraEquivocationClaimed`, whose response is to run `vumara status`.
- **Test:** "a claim about a peer needs 3 replicas to be critical" in `deploy/alerts_test.yml`.
- **Cost:** A real proof that fewer than 3 replicas hold, after restarts or a partition, is only a warning.
