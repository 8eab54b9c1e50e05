# An example for a network of two areas. A single cluster needs one target group per job, and no
# `network` label. `cluster` is the area's name, and must be unique among all networks.
# Keep `honor_labels` off: it would let a replica export series in another's name.
global:
  scrape_interval: 10s
  evaluation_interval: 10s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: vumara
    # A faulty replica that exceeds a limit counts as down, and cannot exhaust Prometheus.
    sample_limit: 2000
    body_size_limit: 1MB
    static_configs:
      - labels: {network: production, cluster: west}
        targets: [10.1.0.1:7403, 10.1.0.2:7403, 10.2.0.1:7403, 10.2.0.2:7403, 10.3.0.1:7403, 10.3.0.2:7403, 10.4.0.1:7403]
      - labels: {network: production, cluster: east}
        targets: [10.5.0.1:7403, 10.5.0.2:7403, 10.6.0.1:7403, 10.6.0.2:7403, 10.7.0.1:7403, 10.7.0.2:7403, 10.8.0.1:7403]
  - job_name: vumara-observer
    static_configs:
      - labels: {network: production, cluster: west}
        targets: [10.1.0.9:7480, 10.3.0.9:7480]
      - labels: {network: production, cluster: east}
        targets: [10.5.0.9:7480, 10.7.0.9:7480]
