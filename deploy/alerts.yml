# Prometheus alert rules. docs/operations.md gives the response to each, and prometheus.yml the
# jobs and the `cluster` label that they expect.
#
# A faulty replica can export any series with any labels, except that Prometheus sets `job`,
# `cluster` and `instance`. So each rule selects its job and aggregates all other labels away, and
# a claim about the cluster or a peer counts instances instead of series or values.
#
# `increase` misses what a replica counts before its first scrape, so a counter above 0 also counts
# while the uptime is within the window.
groups:
  - name: vumara-replicas
    rules:
      # Each ready replica's input rate, relative to the third greatest, which 2 liars cannot raise.
      # Rules select it with an empty `job`, which no scraped series has.
      - record: vumara:input_share:ratio
        expr: >-
          (max by (cluster, instance) (rate(vumara_inputs_total{job="vumara"}[1m]))
          and on (cluster, instance) vumara_ready{job="vumara"} == 1)
          / on (cluster) group_left ()
          (min by (cluster) (topk by (cluster) (3, max by (cluster, instance) (rate(vumara_inputs_total{job="vumara"}[1m])))) > 0)
      - alert: VumaraQuorumLost
        expr: >-
          (count by (cluster) (count by (cluster, instance) (vumara_ready{job="vumara"} == 1))
          or 0 * count by (cluster) (up{job="vumara"})) < 5
        labels: {severity: critical}
        annotations:
          summary: Only {{ $value }} replicas are ready. Trains may get no answers.
      - alert: VumaraNoFaultMargin
        expr: >-
          min by (cluster) (vumara_observer_fault_margin{job="vumara-observer"}) <= 0
          or count by (cluster) (count by (cluster, instance) (vumara_ready{job="vumara"} == 1)) == 5
          or count by (cluster) (vumara:input_share:ratio{job=""} >= 2 / 3) <= 3
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: One more failure stops the service.
      - alert: VumaraReplicaDown
        expr: >-
          count by (cluster, instance) (up{job="vumara"})
          unless count by (cluster, instance) (vumara_ready{job="vumara"} == 1)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is unreachable or not ready."
      - alert: VumaraReplicaIsolated
        expr: >-
          count by (cluster, peer) (count by (cluster, peer, instance) (vumara_peer_live{job="vumara", peer=~"[0-6]"} == 0)) >= 3
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Replica {{ $labels.peer }} is not heard by 3 others, whatever it reports itself.
      - alert: VumaraPeerLinkDown
        expr: >-
          count by (cluster, instance, peer) (vumara_peer_live{job="vumara", peer=~"[0-6]"} == 0)
          unless on (cluster, peer)
          count by (cluster, peer) (count by (cluster, peer, instance) (vumara_peer_live{job="vumara", peer=~"[0-6]"} == 0)) >= 3
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no link to replica {{ $labels.peer }}."
      - alert: VumaraInputsMissing
        expr: vumara:input_share:ratio{job=""} < 0.9
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} receives only {{ $value | humanizePercentage }} of the devices' inputs."
      - alert: VumaraNoDeviceServed
        expr: >-
          (count by (cluster) (count by (cluster, instance) (rate(vumara_inputs_total{job="vumara"}[1m]) > 0))
          or 0 * count by (cluster) (up{job="vumara"})) < 3
          or (count by (cluster) (count by (cluster, instance) (rate(vumara_device_sent_bytes_total{job="vumara"}[1m]) > 0))
          or 0 * count by (cluster) (up{job="vumara"})) < 3
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Fewer than 3 replicas receive inputs or send answers.
      - alert: VumaraOverloaded
        expr: >-
          count by (cluster) (count by (cluster, instance) (vumara_overloaded{job="vumara"} == 1
          or increase(vumara_shed_inputs_total{job="vumara"}[1m]) > 0
          or increase(vumara_device_shed_reports_total{job="vumara"}[1m]) > 0
          or vumara_device_shed_reports_total{job="vumara"} > 0 and on (cluster, instance) vumara_uptime_seconds{job="vumara"} < 60
          or vumara_shed_inputs_total{job="vumara"} > 0 and on (cluster, instance) vumara_uptime_seconds{job="vumara"} < 60))
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} replicas have more inputs than they can order."
      - alert: VumaraClockOffset
        expr: count by (cluster, instance) (abs(vumara_clock_offset_seconds{job="vumara"}) > 1)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The wall clock of {{ $labels.instance }} differs from the others' by over 1 s.
      - alert: VumaraReplicaEquivocated
        expr: >-
          count by (cluster, peer) (count by (cluster, peer, instance) (vumara_peer_equivocated{job="vumara", peer=~"[0-6]"} == 1)) >= 3
        labels: {severity: critical}
        annotations:
          summary: Replica {{ $labels.peer }} signed conflicting votes.
      # Replicas pass a proof on, so fewer than 3 hold it only if they lie or the others missed it.
      - alert: VumaraEquivocationClaimed
        expr: >-
          count by (cluster, peer) (count by (cluster, peer, instance) (vumara_peer_equivocated{job="vumara", peer=~"[0-6]"} == 1)) < 3
        labels: {severity: warning}
        annotations:
          summary: One or two replicas claim that replica {{ $labels.peer }} signed conflicting votes. `vumara status` verifies the proof.
      - alert: VumaraReplicaOutvoted
        expr: >-
          count by (cluster, peer) (count by (cluster, peer, instance) (increase(vumara_peer_outvoted_total{job="vumara", peer=~"[0-6]"}[5m]) > 0
          or vumara_peer_outvoted_total{job="vumara", peer=~"[0-6]"} > 0 and on (cluster, instance) vumara_uptime_seconds{job="vumara"} < 300)) >= 3
        labels: {severity: critical}
        annotations:
          summary: Replica {{ $labels.peer }} computed answers that differ from the majority's.
      - alert: VumaraInvalidMessages
        expr: >-
          count by (cluster, peer) (count by (cluster, peer, instance) (increase(vumara_peer_violations_total{job="vumara", peer=~"[0-6]"}[5m]) > 0
          or vumara_peer_violations_total{job="vumara", peer=~"[0-6]"} > 0 and on (cluster, instance) vumara_uptime_seconds{job="vumara"} < 300)) >= 3
        labels: {severity: warning}
        annotations:
          summary: Replica {{ $labels.peer }} sends messages that no correct replica sends.
      - alert: VumaraExecutionFailed
        expr: >-
          count by (cluster, instance) (increase(vumara_execution_failures_total{job="vumara"}[10m]) > 0
          or vumara_execution_failures_total{job="vumara"} > 0 and on (cluster, instance) vumara_uptime_seconds{job="vumara"} < 600)
        labels: {severity: critical}
        annotations:
          summary: The implementation on {{ $labels.instance }} was vetoed, panicked or diverged.
      - alert: VumaraHistoryLost
        expr: count by (cluster, instance) (vumara_alarm{job="vumara", alarm="history_lost"} == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} lost its log, and cannot rejoin until 5 others finalize a batch."
      # A rejoin usually ends between two scrapes, but the disk that caused it needs a look.
      - alert: VumaraHistoryWasLost
        expr: count by (cluster, instance) (time() - (vumara_history_loss_timestamp_seconds{job="vumara"} > 0) < 900)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} started without its vote history in the last 15 minutes."
      - alert: VumaraCheckpointsStalled
        expr: >-
          count by (cluster, instance) (changes(vumara_stable_height{job="vumara"}[2m]) == 0)
          and count by (cluster, instance) (vumara_ready{job="vumara"} == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no new stable checkpoint, so its log cannot be pruned."
      - alert: VumaraSlowDisk
        expr: >-
          sum by (cluster, instance) (rate(vumara_log_sync_seconds_bucket{job="vumara", le="0.02"}[5m]))
          < 0.99 * sum by (cluster, instance) (rate(vumara_log_sync_seconds_count{job="vumara"}[5m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Over 1% of the log syncs on {{ $labels.instance }} take over 20 ms.
      - alert: VumaraConnectionLimit
        expr: >-
          count by (cluster, instance) (increase(vumara_device_refusals_total{job="vumara"}[5m]) > 0
          or vumara_device_refusals_total{job="vumara"} > 0 and on (cluster, instance) vumara_uptime_seconds{job="vumara"} < 300)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses device connections."
      - alert: VumaraArchiveFailed
        expr: count by (cluster, instance) (vumara_alarm{job="vumara", alarm="archive_failed"} == 1)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps no batches for observers."
      - alert: VumaraLogLinesDropped
        expr: >-
          count by (cluster, instance) (increase(vumara_dropped_log_lines_total{job="vumara"}[5m]) > 0
          or vumara_dropped_log_lines_total{job="vumara"} > 0 and on (cluster, instance) vumara_uptime_seconds{job="vumara"} < 300)
        labels: {severity: warning}
        annotations:
          summary: Nothing reads the standard error of {{ $labels.instance }}.
  - name: vumara-networks
    rules:
      # Only `up` supplies `network`, because a replica cannot label that series.
      - alert: VumaraAreaDead
        expr: >-
          count by (network, cluster) (up{job="vumara", network!=""})
          unless on (cluster)
          (count by (cluster) (count by (cluster, instance) (vumara_ready{job="vumara"} == 1)) >= 5
          and count by (cluster) (count by (cluster, instance) (rate(vumara_inputs_total{job="vumara"}[1m]) > 0)) >= 3
          and count by (cluster) (count by (cluster, instance) (rate(vumara_device_sent_bytes_total{job="vumara"}[1m]) > 0)) >= 3)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Area {{ $labels.cluster }} of {{ $labels.network }} is dead or cut off. Its trains stop, and others stop before its borders.
  - name: vumara-observers
    rules:
      - alert: VumaraObserverDown
        expr: >-
          up{job="vumara-observer"} == 0
          or count by (cluster) (up{job="vumara"}) unless count by (cluster) (up{job="vumara-observer"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: An observer is unreachable, or the cluster has none.
      - alert: VumaraAuditStalled
        expr: changes(vumara_observer_height{job="vumara-observer"}[1m]) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The audit log of {{ $labels.instance }} does not grow.
      - alert: VumaraAuditFork
        expr: vumara_observer_forked{job="vumara-observer"} == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has evidence of two certified histories."
      - alert: VumaraAuditGap
        expr: >-
          vumara_observer_gaps{job="vumara-observer"} > min_over_time(vumara_observer_gaps{job="vumara-observer"}[1d])
          or vumara_observer_gaps{job="vumara-observer"} > 0 unless vumara_observer_gaps{job="vumara-observer"} offset 1d
        labels: {severity: critical}
        annotations:
          summary: The audit log of {{ $labels.instance }} has a new gap.
      - alert: VumaraAuditSpaceLow
        expr: vumara_observer_space_low{job="vumara-observer"} == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot keep its audit log up to the age limit."
      - alert: VumaraBatchTimeWrong
        expr: vumara_observer_labels_disputed{job="vumara-observer"} == 1
        labels: {severity: warning}
        annotations:
          summary: Batch times disagree with the clock of {{ $labels.instance }}.
      - alert: VumaraSensorsSilent
        expr: >-
          max by (cluster) (vumara_observer_sensors{job="vumara-observer"})
          - max by (cluster) (vumara_observer_active_sensors{job="vumara-observer"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} sensors have no recent report, so their blocks cannot be granted."
      - alert: VumaraSwitchesFailed
        expr: max by (cluster) (vumara_observer_failed_switches{job="vumara-observer"}) > 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} switches have failed, so trains cannot pass them. The control room lists them."
      - alert: VumaraDevicesUnserved
        expr: >-
          max by (cluster) (vumara_observer_active_sensors{job="vumara-observer"})
          < 0.9 * max by (cluster) (vumara_observer_sensors{job="vumara-observer"})
          or max by (cluster) (vumara_observer_silent_trains{job="vumara-observer"})
          > 0.1 * max by (cluster) (vumara_observer_registered_trains{job="vumara-observer"})
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Over 10% of the sensors, or of the trains that hold blocks, are not served.
