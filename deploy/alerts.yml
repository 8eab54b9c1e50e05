# Prometheus alert rules for one cluster, scraped as job "vumara". docs/operations.md gives the
# response to each. A faulty replica can report any value under any labels except `instance`, so the
# rules count instances, not values or series, and a claim about a peer needs 3 of them.
groups:
  - name: vumara
    rules:
      - alert: VumaraQuorumLost
        expr: (count(count by (instance) (vumara_ready == 1)) or vector(0)) < 5
        labels: {severity: critical}
        annotations:
          summary: Only {{ $value }} replicas are ready. Trains may get no answers.
      - alert: VumaraNoFaultMargin
        expr: count(count by (instance) (vumara_ready == 1)) == 5
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Exactly 5 replicas are ready. One more failure stops the service.
      - alert: VumaraReplicaDown
        expr: up{job="vumara"} == 0 or vumara_ready != 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is unreachable or not ready."
      - alert: VumaraReplicaConvicted
        expr: count by (peer) (vumara_peer_convicted == 1)
        labels: {severity: critical}
        annotations:
          summary: Replica {{ $labels.peer }} is reported to have signed conflicting votes. `vumara status` verifies the proof.
      - alert: VumaraReplicaOutvoted
        expr: count by (peer) (count by (peer, instance) (increase(vumara_peer_outvoted_total[5m]) > 0)) >= 3
        labels: {severity: critical}
        annotations:
          summary: Replica {{ $labels.peer }} computed answers that differ from the majority's.
      - alert: VumaraExecutionFailed
        expr: increase(vumara_execution_failures_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: The implementation on {{ $labels.instance }} was vetoed, panicked or diverged.
      - alert: VumaraHistoryLost
        expr: vumara_alarm{alarm="history_lost"} == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} lost its log, and cannot rejoin until 5 others finalize a batch."
      - alert: VumaraInvalidMessages
        expr: count by (peer) (count by (peer, instance) (increase(vumara_peer_violations_total[5m]) > 0)) >= 3
        labels: {severity: warning}
        annotations:
          summary: Replica {{ $labels.peer }} sends messages that no correct replica sends.
      - alert: VumaraLeaderSkipped
        expr: count by (peer) (count by (peer, instance) (avg_over_time(vumara_peer_skipped[5m]) > 0.5)) >= 3
        labels: {severity: warning}
        annotations:
          summary: Replica {{ $labels.peer }} is too slow or silent to lead.
      - alert: VumaraCheckpointsStalled
        expr: changes(vumara_stable_height[5m]) == 0 and vumara_ready == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no new stable checkpoint, so its log cannot be pruned."
      - alert: VumaraSlowDisk
        expr: histogram_quantile(0.99, rate(vumara_log_sync_seconds_bucket[5m])) > 0.02
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Log syncs on {{ $labels.instance }} take over 20 ms.
      - alert: VumaraConnectionLimit
        expr: increase(vumara_device_refusals_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses device connections."
