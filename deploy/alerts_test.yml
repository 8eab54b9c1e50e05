# promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a healthy cluster raises nothing
    interval: 15s
    input_series:
      - {series: 'up{job="vumara", cluster="a", instance="r0"}', values: 1x40}
      - {series: 'vumara_ready{job="vumara", cluster="a", instance="r0"}', values: 1x40}
      - {series: 'vumara_ready{job="vumara", cluster="a", instance="r1"}', values: 1x40}
      - {series: 'vumara_ready{job="vumara", cluster="a", instance="r2"}', values: 1x40}
      - {series: 'vumara_ready{job="vumara", cluster="a", instance="r3"}', values: 1x40}
      - {series: 'vumara_ready{job="vumara", cluster="a", instance="r4"}', values: 1x40}
      - {series: 'vumara_ready{job="vumara", cluster="a", instance="r5"}', values: 1x40}
      - {series: 'vumara_ready{job="vumara", cluster="a", instance="r6"}', values: 1x40}
      - {series: 'vumara_inputs_total{job="vumara", cluster="a", instance="r0"}', values: 0+100x40}
      - {series: 'vumara_inputs_total{job="vumara", cluster="a", instance="r1"}', values: 0+100x40}
      - {series: 'vumara_inputs_total{job="vumara", cluster="a", instance="r2"}', values: 0+100x40}
      - {series: 'vumara_inputs_total{job="vumara", cluster="a", instance="r3"}', values: 0+100x40}
      - {series: 'vumara_inputs_total{job="vumara", cluster="a", instance="r4"}', values: 0+100x40}
      - {series: 'vumara_inputs_total{job="vumara", cluster="a", instance="r5"}', values: 0+100x40}
      - {series: 'vumara_inputs_total{job="vumara", cluster="a", instance="r6"}', values: 0+100x40}
      - {series: 'vumara_device_sent_bytes_total{job="vumara", cluster="a", instance="r0"}', values: 0+100x40}
      - {series: 'vumara_device_sent_bytes_total{job="vumara", cluster="a", instance="r1"}', values: 0+100x40}
      - {series: 'vumara_device_sent_bytes_total{job="vumara", cluster="a", instance="r2"}', values: 0+100x40}
      - {series: 'vumara_stable_height{job="vumara", cluster="a", instance="r0"}', values: 0+100x40}
      - {series: 'vumara_peer_live{job="vumara", cluster="a", instance="r0", peer="1"}', values: 1x40}
      - {series: 'vumara_clock_offset_seconds{job="vumara", cluster="a", instance="r0"}', values: 0.5x40}
      - {series: 'vumara_shed_inputs_total{job="vumara", cluster="a", instance="r0"}', values: 1x40}
      - {series: 'vumara_log_sync_seconds_bucket{job="vumara", cluster="a", instance="r0", le="0.02"}', values: 0+100x40}
      - {series: 'vumara_log_sync_seconds_count{job="vumara", cluster="a", instance="r0"}', values: 0+100x40}
      - {series: 'up{job="vumara-observer", cluster="a", instance="o"}', values: 1x40}
      - {series: 'vumara_observer_height{job="vumara-observer", cluster="a", instance="o"}', values: 0+100x40}
      - {series: 'vumara_observer_fault_margin{job="vumara-observer", cluster="a", instance="o"}', values: 2x40}
      - {series: 'vumara_observer_gaps{job="vumara-observer", cluster="a", instance="o"}', values: 0x40}
      - {series: 'vumara_observer_forked{job="vumara-observer", cluster="a", instance="o"}', values: 0x40}
      - {series: 'vumara_observer_space_low{job="vumara-observer", cluster="a", instance="o"}', values: 0x40}
      - {series: 'vumara_observer_labels_disputed{job="vumara-observer", cluster="a", instance="o"}', values: 0x40}
      - {series: 'vumara_observer_sensors{job="vumara-observer", cluster="a", instance="o"}', values: 100x40}
      - {series: 'vumara_observer_active_sensors{job="vumara-observer", cluster="a", instance="o"}', values: 100x40}
      - {series: 'vumara_observer_registered_trains{job="vumara-observer", cluster="a", instance="o"}', values: 100x40}
      - {series: 'vumara_observer_silent_trains{job="vumara-observer", cluster="a", instance="o"}', values: 0x40}
    promql_expr_test:
      - expr: count by (alertname, cluster, instance, peer) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: []
  - name: neither another cluster nor repeated series hide a lost quorum
    interval: 15s
    input_series:
      - {series: 'up{job="vumara", cluster="a", instance="r6"}', values: 1x40}
      - {series: 'vumara_ready{job="vumara", cluster="a", instance="r0"}', values: 1x40}
      - {series: 'vumara_ready{job="vumara", cluster="a", instance="r1"}', values: 1x40}
      - {series: 'vumara_ready{job="vumara", cluster="a", instance="r2"}', values: 1x40}
      - {series: 'vumara_ready{job="vumara", cluster="a", instance="r3"}', values: 1x40}
      - {series: 'vumara_ready{job="vumara", cluster="a", instance="r0", copy="1"}', values: 1x40}
      - {series: 'vumara_ready{job="vumara", cluster="a", instance="r0", copy="2"}', values: 1x40}
      - {series: 'up{job="vumara", cluster="b", instance="r0"}', values: 1x40}
      - {series: 'vumara_ready{job="vumara", cluster="b", instance="r0"}', values: 1x40}
      - {series: 'vumara_ready{job="vumara", cluster="b", instance="r1"}', values: 1x40}
      - {series: 'vumara_ready{job="vumara", cluster="b", instance="r2"}', values: 1x40}
      - {series: 'vumara_ready{job="vumara", cluster="b", instance="r3"}', values: 1x40}
      - {series: 'vumara_ready{job="vumara", cluster="b", instance="r4"}', values: 1x40}
    promql_expr_test:
      - expr: count by (alertname, cluster, instance, peer) (ALERTS{alertstate="firing", alertname=~"Vumara(QuorumLost|NoFaultMargin|ReplicaDown)"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="VumaraQuorumLost", cluster="a"}', value: 1}
          - {labels: '{alertname="VumaraNoFaultMargin", cluster="b"}', value: 1}
          - {labels: '{alertname="VumaraReplicaDown", cluster="a", instance="r6"}', value: 1}
  - name: a cluster that exports nothing
    interval: 15s
    input_series:
      - {series: 'up{job="vumara", cluster="a", instance="r0"}', values: 0x40}
    promql_expr_test:
      - expr: count by (alertname, cluster, instance, peer) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="VumaraQuorumLost", cluster="a"}', value: 1}
          - {labels: '{alertname="VumaraNoDeviceServed", cluster="a"}', value: 1}
          - {labels: '{alertname="VumaraObserverDown", cluster="a"}', value: 1}
          - {labels: '{alertname="VumaraReplicaDown", cluster="a", instance="r0"}', value: 1}
  - name: a replica that exports severity labels breaks no rule
    interval: 15s
    input_series:
      - {series: 'vumara_alarm{job="vumara", cluster="a", instance="r0", alarm="history_lost"}', values: 1x40}
      - {series: 'vumara_alarm{job="vumara", cluster="a", instance="r0", alarm="archive_failed"}', values: 1x40}
      - {series: 'vumara_execution_failures_total{job="vumara", cluster="a", instance="r0"}', values: 0+100x40}
      - {series: 'vumara_device_refusals_total{job="vumara", cluster="a", instance="r0"}', values: 0+100x40}
      - {series: 'vumara_dropped_log_lines_total{job="vumara", cluster="a", instance="r0"}', values: 0+100x40}
      - {series: 'vumara_stable_height{job="vumara", cluster="a", instance="r0"}', values: 1x40}
      - {series: 'vumara_clock_offset_seconds{job="vumara", cluster="a", instance="r0"}', values: -5x40}
      - {series: 'vumara_ready{job="vumara", cluster="a", instance="r0"}', values: 1x40}
      - {series: 'vumara_alarm{job="vumara", cluster="a", instance="r1", severity="x", alarm="history_lost"}', values: 1x40}
      - {series: 'vumara_alarm{job="vumara", cluster="a", instance="r1", severity="y", alarm="history_lost"}', values: 1x40}
      - {series: 'vumara_alarm{job="vumara", cluster="a", instance="r1", severity="x", alarm="archive_failed"}', values: 1x40}
      - {series: 'vumara_alarm{job="vumara", cluster="a", instance="r1", severity="y", alarm="archive_failed"}', values: 1x40}
      - {series: 'vumara_execution_failures_total{job="vumara", cluster="a", instance="r1", severity="x"}', values: 0+100x40}
      - {series: 'vumara_execution_failures_total{job="vumara", cluster="a", instance="r1", severity="y"}', values: 0+100x40}
      - {series: 'vumara_device_refusals_total{job="vumara", cluster="a", instance="r1", severity="x"}', values: 0+100x40}
      - {series: 'vumara_device_refusals_total{job="vumara", cluster="a", instance="r1", severity="y"}', values: 0+100x40}
      - {series: 'vumara_dropped_log_lines_total{job="vumara", cluster="a", instance="r1", severity="x"}', values: 0+100x40}
      - {series: 'vumara_dropped_log_lines_total{job="vumara", cluster="a", instance="r1", severity="y"}', values: 0+100x40}
      - {series: 'vumara_stable_height{job="vumara", cluster="a", instance="r1", severity="x"}', values: 1x40}
      - {series: 'vumara_stable_height{job="vumara", cluster="a", instance="r1", severity="y"}', values: 1x40}
      - {series: 'vumara_clock_offset_seconds{job="vumara", cluster="a", instance="r1", severity="x"}', values: -5x40}
      - {series: 'vumara_clock_offset_seconds{job="vumara", cluster="a", instance="r1", severity="y"}', values: -5x40}
      - {series: 'vumara_ready{job="vumara", cluster="a", instance="r1", severity="x"}', values: 1x40}
      - {series: 'vumara_ready{job="vumara", cluster="a", instance="r1", severity="y"}', values: 1x40}
    promql_expr_test:
      - expr: count by (alertname, cluster, instance, peer) (ALERTS{alertstate="firing", alertname=~"Vumara(HistoryLost|ArchiveFailed|ExecutionFailed|ConnectionLimit|LogLinesDropped|CheckpointsStalled|ClockOffset)"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="VumaraHistoryLost", cluster="a", instance="r0"}', value: 1}
          - {labels: '{alertname="VumaraHistoryLost", cluster="a", instance="r1"}', value: 1}
          - {labels: '{alertname="VumaraArchiveFailed", cluster="a", instance="r0"}', value: 1}
          - {labels: '{alertname="VumaraArchiveFailed", cluster="a", instance="r1"}', value: 1}
          - {labels: '{alertname="VumaraExecutionFailed", cluster="a", instance="r0"}', value: 1}
          - {labels: '{alertname="VumaraExecutionFailed", cluster="a", instance="r1"}', value: 1}
          - {labels: '{alertname="VumaraConnectionLimit", cluster="a", instance="r0"}', value: 1}
          - {labels: '{alertname="VumaraConnectionLimit", cluster="a", instance="r1"}', value: 1}
          - {labels: '{alertname="VumaraLogLinesDropped", cluster="a", instance="r0"}', value: 1}
          - {labels: '{alertname="VumaraLogLinesDropped", cluster="a", instance="r1"}', value: 1}
          - {labels: '{alertname="VumaraCheckpointsStalled", cluster="a", instance="r0"}', value: 1}
          - {labels: '{alertname="VumaraCheckpointsStalled", cluster="a", instance="r1"}', value: 1}
          - {labels: '{alertname="VumaraClockOffset", cluster="a", instance="r0"}', value: 1}
          - {labels: '{alertname="VumaraClockOffset", cluster="a", instance="r1"}', value: 1}
  - name: a short loss of the vote history is reported for 15 minutes
    interval: 15s
    input_series:
      - {series: 'vumara_history_loss_timestamp_seconds{job="vumara", cluster="a", instance="r0"}', values: 0x3 50x80}
      - {series: 'vumara_history_loss_timestamp_seconds{job="vumara", cluster="a", instance="r1"}', values: 0x84}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing", alertname="VumaraHistoryWasLost"})
        eval_time: 2m
        exp_samples: [{labels: '{instance="r0"}', value: 1}]
      - expr: count by (instance) (ALERTS{alertstate="firing", alertname="VumaraHistoryWasLost"})
        eval_time: 17m
        exp_samples: []
  - name: two liars cannot pretend that devices are served
    interval: 15s
    input_series:
      - {series: 'up{job="vumara", cluster="a", instance="r0"}', values: 1x40}
      - {series: 'vumara_inputs_total{job="vumara", cluster="a", instance="r0"}', values: 0+100x40}
      - {series: 'vumara_inputs_total{job="vumara", cluster="a", instance="r1"}', values: 0+100x40}
      - {series: 'vumara_inputs_total{job="vumara", cluster="a", instance="r2"}', values: 0+100x40}
      - {series: 'vumara_device_sent_bytes_total{job="vumara", cluster="a", instance="r0"}', values: 0+100x40}
      - {series: 'vumara_device_sent_bytes_total{job="vumara", cluster="a", instance="r1"}', values: 0+100x40}
      - {series: 'vumara_device_sent_bytes_total{job="vumara", cluster="a", instance="r0", copy="1"}', values: 0+100x40}
      - {series: 'vumara_observer_active_sensors{job="vumara", cluster="a", instance="r0"}', values: 100x40}
      - {series: 'vumara_observer_sensors{job="vumara-observer", cluster="a", instance="o"}', values: 100x40}
      - {series: 'vumara_observer_active_sensors{job="vumara-observer", cluster="a", instance="o"}', values: 100x20 80x20}
    promql_expr_test:
      - expr: count by (alertname, cluster, instance, peer) (ALERTS{alertstate="firing", alertname=~"Vumara(NoDeviceServed|SensorsSilent|DevicesUnserved)"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="VumaraNoDeviceServed", cluster="a"}', value: 1}
          - {labels: '{alertname="VumaraSensorsSilent", cluster="a"}', value: 1}
          - {labels: '{alertname="VumaraDevicesUnserved", cluster="a"}', value: 1}
  - name: a switch that stays failed, unlike one whose detection returns
    interval: 15s
    input_series:
      - {series: 'vumara_observer_failed_switches{job="vumara-observer", cluster="a", instance="o"}', values: 0x20 2x20}
      - {series: 'vumara_observer_failed_switches{job="vumara-observer", cluster="b", instance="p"}', values: 0x34 1x1 0x3}
    promql_expr_test:
      - expr: count by (alertname, cluster) (ALERTS{alertstate="firing", alertname="VumaraSwitchesFailed"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="VumaraSwitchesFailed", cluster="a"}', value: 1}
  - name: devices that are not served, unlike trains that have left and sensors that are retired
    interval: 15s
    input_series:
      - {series: 'vumara_observer_registered_trains{job="vumara-observer", cluster="a", instance="o"}', values: 100x40}
      - {series: 'vumara_observer_silent_trains{job="vumara-observer", cluster="a", instance="o"}', values: 0x32 50x8}
      - {series: 'vumara_observer_registered_trains{job="vumara-observer", cluster="left", instance="o"}', values: 2x32 1x8}
      - {series: 'vumara_observer_active_trains{job="vumara-observer", cluster="left", instance="o"}', values: 2x32 1x8}
      - {series: 'vumara_observer_silent_trains{job="vumara-observer", cluster="left", instance="o"}', values: 0x40}
      - {series: 'vumara_observer_sensors{job="vumara-observer", cluster="retired", instance="o"}', values: 100x32 50x8}
      - {series: 'vumara_observer_active_sensors{job="vumara-observer", cluster="retired", instance="o"}', values: 100x32 50x8}
      - {series: 'vumara_observer_registered_trains{job="vumara-observer", cluster="gradual", instance="o"}', values: 100x40}
      - {series: 'vumara_observer_active_trains{job="vumara-observer", cluster="gradual", instance="o"}', values: 100-1x40}
      - {series: 'vumara_observer_silent_trains{job="vumara-observer", cluster="gradual", instance="o"}', values: 0+1x40}
    promql_expr_test:
      - expr: count by (alertname, cluster, instance, peer) (ALERTS{alertstate="firing", alertname=~"Vumara(DevicesUnserved)"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="VumaraDevicesUnserved", cluster="a"}', value: 1}
          - {labels: '{alertname="VumaraDevicesUnserved", cluster="gradual"}', value: 1}
  - name: broken links, and a replica that only claims to work
    interval: 15s
    input_series:
      - {series: 'vumara_peer_live{job="vumara", cluster="a", instance="r0", peer="5"}', values: 0x40}
      - {series: 'vumara_peer_live{job="vumara", cluster="a", instance="r1", peer="5"}', values: 0x40}
      - {series: 'vumara_peer_live{job="vumara", cluster="a", instance="r0", peer="6"}', values: 0x40}
      - {series: 'vumara_peer_live{job="vumara", cluster="a", instance="r1", peer="6"}', values: 0x40}
      - {series: 'vumara_peer_live{job="vumara", cluster="a", instance="r2", peer="6"}', values: 0x40}
      - {series: 'vumara_observer_fault_margin{job="vumara-observer", cluster="a", instance="o"}', values: 0x40}
    promql_expr_test:
      - expr: count by (alertname, cluster, instance, peer) (ALERTS{alertstate="firing", alertname=~"Vumara(PeerLinkDown|ReplicaIsolated|NoFaultMargin)"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="VumaraPeerLinkDown", cluster="a", instance="r0", peer="5"}', value: 1}
          - {labels: '{alertname="VumaraPeerLinkDown", cluster="a", instance="r1", peer="5"}', value: 1}
          - {labels: '{alertname="VumaraReplicaIsolated", cluster="a", peer="6"}', value: 1}
          - {labels: '{alertname="VumaraNoFaultMargin", cluster="a"}', value: 1}
  - name: a claim about a peer needs 3 replicas to be critical
    interval: 15s
    input_series:
      - {series: 'vumara_peer_outvoted_total{job="vumara", cluster="a", instance="r0", peer="6"}', values: 0+100x40}
      - {series: 'vumara_peer_outvoted_total{job="vumara", cluster="a", instance="r1", peer="6"}', values: 0+100x40}
      - {series: 'vumara_peer_outvoted_total{job="vumara", cluster="a", instance="r2", peer="6"}', values: 0+100x40}
      - {series: 'vumara_peer_outvoted_total{job="vumara", cluster="a", instance="r0", peer="5"}', values: 0+100x40}
      - {series: 'vumara_peer_outvoted_total{job="vumara", cluster="a", instance="r1", peer="5"}', values: 0+100x40}
      - {series: 'vumara_peer_outvoted_total{job="vumara", cluster="a", instance="r0", peer="5", copy="1"}', values: 0+100x40}
      - {series: 'vumara_peer_violations_total{job="vumara", cluster="a", instance="r0", peer="6"}', values: 0+100x40}
      - {series: 'vumara_peer_violations_total{job="vumara", cluster="a", instance="r1", peer="6"}', values: 0+100x40}
      - {series: 'vumara_peer_violations_total{job="vumara", cluster="a", instance="r2", peer="6"}', values: 0+100x40}
      - {series: 'vumara_peer_violations_total{job="vumara", cluster="a", instance="r0", peer="5"}', values: 0+100x40}
      - {series: 'vumara_peer_violations_total{job="vumara", cluster="a", instance="r1", peer="5"}', values: 0+100x40}
      - {series: 'vumara_peer_violations_total{job="vumara", cluster="a", instance="r0", peer="5", copy="1"}', values: 0+100x40}
      - {series: 'vumara_peer_equivocated{job="vumara", cluster="a", instance="r0", peer="4"}', values: 1x40}
      - {series: 'vumara_peer_equivocated{job="vumara", cluster="a", instance="r1", peer="4"}', values: 1x40}
      - {series: 'vumara_peer_equivocated{job="vumara", cluster="a", instance="r2", peer="4"}', values: 1x40}
      - {series: 'vumara_peer_equivocated{job="vumara", cluster="a", instance="r0", peer="3"}', values: 1x40}
      - {series: 'vumara_peer_equivocated{job="vumara", cluster="a", instance="r1", peer="3"}', values: 1x40}
      - {series: 'vumara_peer_equivocated{job="vumara", cluster="a", instance="r0", peer="3", copy="1"}', values: 1x40}
    promql_expr_test:
      - expr: count by (alertname, cluster, instance, peer) (ALERTS{alertstate="firing", alertname=~"Vumara(ReplicaOutvoted|InvalidMessages|ReplicaEquivocated|EquivocationClaimed)"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="VumaraReplicaOutvoted", cluster="a", peer="6"}', value: 1}
          - {labels: '{alertname="VumaraInvalidMessages", cluster="a", peer="6"}', value: 1}
          - {labels: '{alertname="VumaraReplicaEquivocated", cluster="a", peer="4"}', value: 1}
          - {labels: '{alertname="VumaraEquivocationClaimed", cluster="a", peer="3"}', value: 1}
  - name: overload and a slow disk
    interval: 15s
    input_series:
      - {series: 'vumara_overloaded{job="vumara", cluster="a", instance="r0"}', values: 1x40}
      - {series: 'vumara_shed_inputs_total{job="vumara", cluster="b", instance="r0"}', values: 0+100x40}
      - {series: 'vumara_device_shed_reports_total{job="vumara", cluster="c", instance="r0"}', values: 0+100x40}
      - {series: 'vumara_log_sync_seconds_bucket{job="vumara", cluster="a", instance="r0", le="0.02"}', values: 0+98x40}
      - {series: 'vumara_log_sync_seconds_count{job="vumara", cluster="a", instance="r0"}', values: 0+100x40}
    promql_expr_test:
      - expr: count by (alertname, cluster, instance, peer) (ALERTS{alertstate="firing", alertname=~"Vumara(Overloaded|SlowDisk)"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="VumaraOverloaded", cluster="a"}', value: 1}
          - {labels: '{alertname="VumaraOverloaded", cluster="b"}', value: 1}
          - {labels: '{alertname="VumaraOverloaded", cluster="c"}', value: 1}
          - {labels: '{alertname="VumaraSlowDisk", cluster="a", instance="r0"}', value: 1}
  - name: the faults that an observer finds
    interval: 15s
    input_series:
      - {series: 'up{job="vumara-observer", cluster="a", instance="o"}', values: 1x20 0x20}
      - {series: 'vumara_observer_height{job="vumara-observer", cluster="a", instance="o"}', values: 1x40}
      - {series: 'vumara_observer_gaps{job="vumara-observer", cluster="a", instance="o"}', values: 1x40}
      - {series: 'vumara_observer_forked{job="vumara-observer", cluster="a", instance="o"}', values: 1x40}
      - {series: 'vumara_observer_space_low{job="vumara-observer", cluster="a", instance="o"}', values: 1x40}
      - {series: 'vumara_observer_labels_disputed{job="vumara-observer", cluster="a", instance="o"}', values: 1x40}
    promql_expr_test:
      - expr: count by (alertname, cluster, instance, peer) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="VumaraObserverDown", cluster="a", instance="o"}', value: 1}
          - {labels: '{alertname="VumaraAuditStalled", cluster="a", instance="o"}', value: 1}
          - {labels: '{alertname="VumaraAuditFork", cluster="a", instance="o"}', value: 1}
          - {labels: '{alertname="VumaraAuditGap", cluster="a", instance="o"}', value: 1}
          - {labels: '{alertname="VumaraAuditSpaceLow", cluster="a", instance="o"}', value: 1}
          - {labels: '{alertname="VumaraBatchTimeWrong", cluster="a", instance="o"}', value: 1}
  - name: what a replica counts before its first scrape raises an alert, for the length of the window
    interval: 15s
    input_series:
      - {series: 'vumara_shed_inputs_total{job="vumara", cluster="a", instance="r0"}', values: 1x60}
      - {series: 'vumara_shed_inputs_total{job="vumara", cluster="a", instance="r3"}', values: 1x60}
      - {series: 'vumara_execution_failures_total{job="vumara", cluster="a", instance="r0"}', values: 1x60}
      - {series: 'vumara_execution_failures_total{job="vumara", cluster="a", instance="r3"}', values: 1x60}
      - {series: 'vumara_device_refusals_total{job="vumara", cluster="a", instance="r0"}', values: 1x60}
      - {series: 'vumara_device_refusals_total{job="vumara", cluster="a", instance="r3"}', values: 1x60}
      - {series: 'vumara_dropped_log_lines_total{job="vumara", cluster="a", instance="r0"}', values: 1x60}
      - {series: 'vumara_dropped_log_lines_total{job="vumara", cluster="a", instance="r3"}', values: 1x60}
      - {series: 'vumara_uptime_seconds{job="vumara", cluster="a", instance="r0"}', values: 5+15x60}
      - {series: 'vumara_peer_outvoted_total{job="vumara", cluster="a", instance="r0", peer="6"}', values: 1x60}
      - {series: 'vumara_peer_violations_total{job="vumara", cluster="a", instance="r0", peer="6"}', values: 1x60}
      - {series: 'vumara_uptime_seconds{job="vumara", cluster="a", instance="r1"}', values: 5+15x60}
      - {series: 'vumara_peer_outvoted_total{job="vumara", cluster="a", instance="r1", peer="6"}', values: 1x60}
      - {series: 'vumara_peer_violations_total{job="vumara", cluster="a", instance="r1", peer="6"}', values: 1x60}
      - {series: 'vumara_uptime_seconds{job="vumara", cluster="a", instance="r2"}', values: 5+15x60}
      - {series: 'vumara_peer_outvoted_total{job="vumara", cluster="a", instance="r2", peer="6"}', values: 1x60}
      - {series: 'vumara_peer_violations_total{job="vumara", cluster="a", instance="r2", peer="6"}', values: 1x60}
      - {series: 'vumara_uptime_seconds{job="vumara", cluster="a", instance="r3"}', values: 9000+15x60}
    promql_expr_test:
      - expr: count by (alertname, instance, peer) (ALERTS{alertstate="firing", alertname!="VumaraObserverDown"})
        eval_time: 30s
        exp_samples:
          - {labels: '{alertname="VumaraOverloaded"}', value: 1}
          - {labels: '{alertname="VumaraExecutionFailed", instance="r0"}', value: 1}
          - {labels: '{alertname="VumaraConnectionLimit", instance="r0"}', value: 1}
          - {labels: '{alertname="VumaraLogLinesDropped", instance="r0"}', value: 1}
          - {labels: '{alertname="VumaraReplicaOutvoted", peer="6"}', value: 1}
          - {labels: '{alertname="VumaraInvalidMessages", peer="6"}', value: 1}
      - expr: count by (alertname, instance, peer) (ALERTS{alertstate="firing", alertname!="VumaraObserverDown"})
        eval_time: 11m
        exp_samples: []
  - name: devices reach only 3 ready replicas, and a forged share does not hide it
    interval: 15s
    input_series:
      - {series: 'vumara_ready{job="vumara", cluster="a", instance="r0"}', values: 1x40}
      - {series: 'vumara_ready{job="vumara", cluster="a", instance="r1"}', values: 1x40}
      - {series: 'vumara_ready{job="vumara", cluster="a", instance="r2"}', values: 1x40}
      - {series: 'vumara_ready{job="vumara", cluster="a", instance="r3"}', values: 1x40}
      - {series: 'vumara_ready{job="vumara", cluster="a", instance="r4"}', values: 1x40}
      - {series: 'vumara_ready{job="vumara", cluster="a", instance="r5"}', values: 1x40}
      - {series: 'vumara_inputs_total{job="vumara", cluster="a", instance="r0"}', values: 0+100x40}
      - {series: 'vumara_inputs_total{job="vumara", cluster="a", instance="r1"}', values: 0+100x40}
      - {series: 'vumara_inputs_total{job="vumara", cluster="a", instance="r2"}', values: 0+100x40}
      - {series: 'vumara_inputs_total{job="vumara", cluster="a", instance="r3"}', values: 0+50x40}
      - {series: 'vumara_inputs_total{job="vumara", cluster="a", instance="r4"}', values: 0+0x40}
      - {series: 'vumara_inputs_total{job="vumara", cluster="a", instance="r5"}', values: 0+0x40}
      - {series: 'vumara:input_share:ratio{job="vumara", cluster="a", instance="r5"}', values: 1x40}
    promql_expr_test:
      - expr: count by (alertname, cluster, instance) (ALERTS{alertstate="firing", alertname=~"Vumara(NoFaultMargin|InputsMissing)"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="VumaraNoFaultMargin", cluster="a"}', value: 1}
          - {labels: '{alertname="VumaraInputsMissing", cluster="a", instance="r3"}', value: 1}
          - {labels: '{alertname="VumaraInputsMissing", cluster="a", instance="r4"}', value: 1}
          - {labels: '{alertname="VumaraInputsMissing", cluster="a", instance="r5"}', value: 1}
  - name: two inflated input rates leave the margin
    interval: 15s
    input_series:
      - {series: 'vumara_ready{job="vumara", cluster="a", instance="r0"}', values: 1x40}
      - {series: 'vumara_ready{job="vumara", cluster="a", instance="r1"}', values: 1x40}
      - {series: 'vumara_ready{job="vumara", cluster="a", instance="r2"}', values: 1x40}
      - {series: 'vumara_ready{job="vumara", cluster="a", instance="r3"}', values: 1x40}
      - {series: 'vumara_ready{job="vumara", cluster="a", instance="r4"}', values: 1x40}
      - {series: 'vumara_ready{job="vumara", cluster="a", instance="r5"}', values: 1x40}
      - {series: 'vumara_inputs_total{job="vumara", cluster="a", instance="r0"}', values: 0+9000x40}
      - {series: 'vumara_inputs_total{job="vumara", cluster="a", instance="r1"}', values: 0+9000x40}
      - {series: 'vumara_inputs_total{job="vumara", cluster="a", instance="r2"}', values: 0+100x40}
      - {series: 'vumara_inputs_total{job="vumara", cluster="a", instance="r3"}', values: 0+100x40}
      - {series: 'vumara_inputs_total{job="vumara", cluster="a", instance="r4"}', values: 0+100x40}
      - {series: 'vumara_inputs_total{job="vumara", cluster="a", instance="r5"}', values: 0+80x40}
    promql_expr_test:
      - expr: count by (alertname, cluster, instance) (ALERTS{alertstate="firing", alertname=~"Vumara(NoFaultMargin|InputsMissing)"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="VumaraInputsMissing", cluster="a", instance="r5"}', value: 1}
  - name: one observer without a margin suffices
    interval: 15s
    input_series:
      - {series: 'vumara_observer_fault_margin{job="vumara-observer", cluster="a", instance="o0"}', values: 2x40}
      - {series: 'vumara_observer_fault_margin{job="vumara-observer", cluster="a", instance="o1"}', values: 0x40}
    promql_expr_test:
      - expr: count by (alertname, cluster, instance) (ALERTS{alertstate="firing", alertname=~"Vumara(NoFaultMargin|InputsMissing)"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="VumaraNoFaultMargin", cluster="a"}', value: 1}
  - name: only the dead areas of a network are named, whatever two liars export
    interval: 15s
    input_series:
      - {series: 'up{job="vumara", network="n", cluster="live", instance="r0"}', values: 1x8}
      - {series: 'vumara_ready{job="vumara", network="n", cluster="live", instance="r0"}', values: 1x8}
      - {series: 'vumara_ready{job="vumara", network="n", cluster="live", instance="r1"}', values: 1x8}
      - {series: 'vumara_ready{job="vumara", network="n", cluster="live", instance="r2"}', values: 1x8}
      - {series: 'vumara_ready{job="vumara", network="n", cluster="live", instance="r3"}', values: 1x8}
      - {series: 'vumara_ready{job="vumara", network="n", cluster="live", instance="r4"}', values: 1x8}
      - {series: 'vumara_inputs_total{job="vumara", network="n", cluster="live", instance="r0"}', values: 0+100x8}
      - {series: 'vumara_inputs_total{job="vumara", network="n", cluster="live", instance="r1"}', values: 0+100x8}
      - {series: 'vumara_inputs_total{job="vumara", network="n", cluster="live", instance="r2"}', values: 0+100x8}
      - {series: 'vumara_device_sent_bytes_total{job="vumara", network="n", cluster="live", instance="r0"}', values: 0+100x8}
      - {series: 'vumara_device_sent_bytes_total{job="vumara", network="n", cluster="live", instance="r1"}', values: 0+100x8}
      - {series: 'vumara_device_sent_bytes_total{job="vumara", network="n", cluster="live", instance="r2"}', values: 0+100x8}
      - {series: 'up{job="vumara", network="n", cluster="off", instance="r0"}', values: 0x8}
      - {series: 'up{job="vumara", network="n", cluster="halted", instance="r0"}', values: 1x8}
      - {series: 'vumara_ready{job="vumara", network="n", cluster="halted", instance="r0"}', values: 1x8}
      - {series: 'vumara_ready{job="vumara", network="n", cluster="halted", instance="r1"}', values: 1x8}
      - {series: 'vumara_ready{job="vumara", network="n", cluster="halted", instance="r2"}', values: 1x8}
      - {series: 'vumara_ready{job="vumara", network="n", cluster="halted", instance="r3"}', values: 1x8}
      - {series: 'vumara_inputs_total{job="vumara", network="n", cluster="halted", instance="r0"}', values: 0+100x8}
      - {series: 'vumara_inputs_total{job="vumara", network="n", cluster="halted", instance="r1"}', values: 0+100x8}
      - {series: 'vumara_inputs_total{job="vumara", network="n", cluster="halted", instance="r2"}', values: 0+100x8}
      - {series: 'vumara_device_sent_bytes_total{job="vumara", network="n", cluster="halted", instance="r0"}', values: 0+100x8}
      - {series: 'vumara_device_sent_bytes_total{job="vumara", network="n", cluster="halted", instance="r1"}', values: 0+100x8}
      - {series: 'vumara_device_sent_bytes_total{job="vumara", network="n", cluster="halted", instance="r2"}', values: 0+100x8}
      - {series: 'up{job="vumara", network="n", cluster="unreached", instance="r0"}', values: 1x8}
      - {series: 'vumara_ready{job="vumara", network="n", cluster="unreached", instance="r0"}', values: 1x8}
      - {series: 'vumara_ready{job="vumara", network="n", cluster="unreached", instance="r1"}', values: 1x8}
      - {series: 'vumara_ready{job="vumara", network="n", cluster="unreached", instance="r2"}', values: 1x8}
      - {series: 'vumara_ready{job="vumara", network="n", cluster="unreached", instance="r3"}', values: 1x8}
      - {series: 'vumara_ready{job="vumara", network="n", cluster="unreached", instance="r4"}', values: 1x8}
      - {series: 'vumara_inputs_total{job="vumara", network="n", cluster="unreached", instance="r0"}', values: 0+100x8}
      - {series: 'vumara_inputs_total{job="vumara", network="n", cluster="unreached", instance="r1"}', values: 0+100x8}
      - {series: 'vumara_device_sent_bytes_total{job="vumara", network="n", cluster="unreached", instance="r0"}', values: 0+100x8}
      - {series: 'vumara_device_sent_bytes_total{job="vumara", network="n", cluster="unreached", instance="r1"}', values: 0+100x8}
      - {series: 'up{job="vumara", cluster="single", instance="r0"}', values: 1x8}
      - {series: 'vumara_ready{job="vumara", network="n", cluster="single", instance="r0"}', values: 1x8}
    promql_expr_test:
      - expr: count by (network, cluster) (ALERTS{alertstate="firing", alertname="VumaraAreaDead"})
        eval_time: 2m
        exp_samples:
          - {labels: '{network="n", cluster="off"}', value: 1}
          - {labels: '{network="n", cluster="halted"}', value: 1}
          - {labels: '{network="n", cluster="unreached"}', value: 1}
