//! The Prometheus metrics, each with the description that `/metrics` shows.

use std::fmt;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;
use vumara_consensus::{PeerStatus, Phase};

use crate::{Alarm, ReplicaStatus};

/// The metrics that the replica's threads update. The others derive from [`ReplicaStatus`].
pub(crate) struct Metrics {
    pub input_count: Counter,
    pub peer_sent_bytes: Counter,
    pub peer_connection_count: Counter,
    pub peer_penalty_count: Counter,
    pub device_sent_bytes: Counter,
    pub device_received_bytes: Counter,
    pub relayed_answer_count: Counter,
    pub notification_count: Counter,
    pub deferred_notification_count: Counter,
    pub device_shed_count: Counter,
    pub device_refusal_count: Counter,
    pub device_eviction_count: Counter,
    pub follower_sent_bytes: Counter,
    pub device_connections: Gauge,
    pub log_bytes: Gauge,
    pub archive_bytes: Gauge,
    /// 1 while the archive cannot be written.
    pub archive_failed: Gauge,
    /// The Unix time of this process's start if that found no vote history, or 0.
    pub history_loss_time_s: Gauge,
    pub log_sync_seconds: Histogram,
    pub execution_seconds: Histogram,
    pub snapshot_seconds: Histogram,
}

impl Default for Metrics {
    fn default() -> Self {
        let create_histogram =
            |smallest_seconds| Histogram::new(exponential_buckets(smallest_seconds, 2.0, 14));
        Self {
            input_count: Counter::default(),
            peer_sent_bytes: Counter::default(),
            peer_connection_count: Counter::default(),
            peer_penalty_count: Counter::default(),
            device_sent_bytes: Counter::default(),
            device_received_bytes: Counter::default(),
            relayed_answer_count: Counter::default(),
            notification_count: Counter::default(),
            deferred_notification_count: Counter::default(),
            device_shed_count: Counter::default(),
            device_refusal_count: Counter::default(),
            device_eviction_count: Counter::default(),
            follower_sent_bytes: Counter::default(),
            device_connections: Gauge::default(),
            log_bytes: Gauge::default(),
            archive_bytes: Gauge::default(),
            archive_failed: Gauge::default(),
            history_loss_time_s: Gauge::default(),
            // One bound is the 20 ms of the alert for a slow disk.
            log_sync_seconds: create_histogram(0.02 / 128.0),
            execution_seconds: create_histogram(0.000_025),
            snapshot_seconds: create_histogram(0.004),
        }
    }
}

fn create_counter(value: u64) -> Counter {
    let counter = Counter::default();
    counter.inc_by(value);
    counter
}

type Labels = [(&'static str, String); 1];
type PeerMetric<T> = (&'static str, &'static str, fn(&PeerStatus) -> T);

impl Metrics {
    /// Returns the OpenMetrics text of all metrics.
    pub fn encode_text(&self, status: &ReplicaStatus) -> Result<String, fmt::Error> {
        let mut registry = Registry::with_prefix("vumara");
        self.register_own_metrics(&mut registry);
        register_status_metrics(&mut registry, status);
        register_peer_metrics(&mut registry, &status.node.peers);
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry)?;
        Ok(text)
    }

    fn register_own_metrics(&self, registry: &mut Registry) {
        for (name, help, counter) in [
            ("inputs", "Authenticated inputs received", &self.input_count),
            (
                "peer_sent_bytes",
                "Bytes sent to peers",
                &self.peer_sent_bytes,
            ),
            (
                "peer_connections",
                "Peer links established",
                &self.peer_connection_count,
            ),
            (
                "peer_penalties",
                "Protocol violations that were charged to a peer",
                &self.peer_penalty_count,
            ),
            (
                "device_received_bytes",
                "Bytes received from devices",
                &self.device_received_bytes,
            ),
            (
                "device_shed_reports",
                "Unchanged reports dropped on arrival, because ordering or execution was behind",
                &self.device_shed_count,
            ),
            (
                "relayed_answers",
                "Answers with a result from peers, because this replica's execution lagged",
                &self.relayed_answer_count,
            ),
            (
                "notifications",
                "Notifications sent to subscribed devices",
                &self.notification_count,
            ),
            (
                "deferred_notifications",
                "Notifications that waited, because their device had been notified too often",
                &self.deferred_notification_count,
            ),
            (
                "device_sent_bytes",
                "Bytes sent to devices",
                &self.device_sent_bytes,
            ),
            (
                "device_refusals",
                "Device connections refused at the limit",
                &self.device_refusal_count,
            ),
            (
                "device_evictions",
                "Device connections closed for invalid frames, a timeout or a per-device limit",
                &self.device_eviction_count,
            ),
            (
                "follower_sent_bytes",
                "Bytes sent to followers",
                &self.follower_sent_bytes,
            ),
        ] {
            registry.register(name, help, counter.clone());
        }
        registry.register(
            "device_connections",
            "Open device connections",
            self.device_connections.clone(),
        );
        registry.register(
            "history_loss_timestamp_seconds",
            "When this process started without its vote history, or 0",
            self.history_loss_time_s.clone(),
        );
        registry.register(
            "log_bytes",
            "Unpruned bytes in the write-ahead log",
            self.log_bytes.clone(),
        );
        registry.register(
            "archive_bytes",
            "Bytes of final batches that are kept for observers",
            self.archive_bytes.clone(),
        );
        registry.register(
            "dropped_log_lines",
            "Log lines dropped while standard error was blocked",
            create_counter(vumara_service::count_dropped_log_lines()),
        );
        for (name, help, histogram) in [
            (
                "log_sync_seconds",
                "Duration of a log write and its sync",
                &self.log_sync_seconds,
            ),
            (
                "execution_seconds",
                "Duration of executing and signing a batch",
                &self.execution_seconds,
            ),
            (
                "snapshot_seconds",
                "Duration of exporting and syncing a snapshot",
                &self.snapshot_seconds,
            ),
        ] {
            registry.register(name, help, histogram.clone());
        }
    }
}

fn register_status_metrics(registry: &mut Registry, status: &ReplicaStatus) {
    let node = &status.node;
    let labels = [
        ("replica", status.replica.to_string()),
        ("implementation", status.implementation.clone()),
        ("version", status.version.clone()),
    ];
    registry.register("replica", "The replica's identity", Info::new(labels));
    for (name, help, value) in [
        ("ready", "Whether /readyz succeeds", status.is_ready.into()),
        (
            "voting",
            "Whether the replica has passed the start-up rule",
            (node.phase == Phase::Voting).into(),
        ),
        ("tick", "The last applied tick", node.tick),
        (
            "overloaded",
            "Whether inputs have waited to be listed for a whole second",
            node.is_overloaded.into(),
        ),
        (
            "final_height",
            "The highest final height",
            node.final_height,
        ),
        (
            "executed_height",
            "The height of the executed state",
            node.executed_height,
        ),
        (
            "stable_height",
            "The height of the newest stable checkpoint",
            node.stable_height,
        ),
        (
            "pending_inputs",
            "Inputs that wait to be listed",
            node.pending_input_count,
        ),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
    for (name, help, seconds) in [
        (
            "uptime_seconds",
            "Time since the replica started",
            status.uptime_ms as f64 / 1e3,
        ),
        (
            "final_age_seconds",
            "Time since a batch became final",
            (node.final_age_ms + status.node_age_ms) as f64 / 1e3,
        ),
        (
            "hop_bound_seconds",
            "The measured bound on one message delay",
            node.hop_bound_us as f64 / 1e6,
        ),
        (
            "tick_interval_seconds",
            "The time between two ticks",
            node.tick_interval_us as f64 / 1e6,
        ),
        (
            "clock_offset_seconds",
            "How far the wall clock is ahead of the other replicas' median",
            node.clock_offset_ms as f64 / 1e3,
        ),
    ] {
        registry.register(name, help, ConstGauge::new(seconds));
    }
    for (name, help, value) in [
        (
            "split_ticks",
            "Ticks that needed a third ballot",
            node.split_tick_count,
        ),
        (
            "shed_inputs",
            "Reports that a newer one replaced under overload",
            node.shed_input_count,
        ),
        (
            "state_transfers",
            "Snapshots restored from peers",
            node.transfer_count,
        ),
        (
            "execution_failures",
            "Vetoes, panics and divergences of the implementation",
            node.execution_alarm_count,
        ),
    ] {
        registry.register(name, help, create_counter(value));
    }
    let alarms = Family::<Labels, Gauge>::default();
    for alarm in Alarm::ALL {
        alarms
            .get_or_create(&[("alarm", alarm.as_str().to_owned())])
            .set(status.alarms.contains(&alarm).into());
    }
    registry.register("alarm", "Whether the alarm is raised", alarms);
}

fn register_peer_metrics(registry: &mut Registry, peers: &[PeerStatus]) {
    let create_labels = |peer: &PeerStatus| [("peer", peer.replica.to_string())];
    let gauges: [PeerMetric<f64>; 3] = [
        (
            "peer_live",
            "Whether the peer was heard from recently",
            |peer| peer.is_live.into(),
        ),
        (
            "peer_equivocated",
            "Whether the peer provably signed conflicting votes",
            |peer| peer.equivocation.is_some().into(),
        ),
        (
            "peer_round_trip_seconds",
            "The smoothed round trip time",
            |peer| peer.round_trip_us as f64 / 1e6,
        ),
    ];
    for (name, help, get_value) in gauges {
        let family = Family::<Labels, Gauge<f64, std::sync::atomic::AtomicU64>>::default();
        for peer in peers {
            family
                .get_or_create(&create_labels(peer))
                .set(get_value(peer));
        }
        registry.register(name, help, family);
    }
    let counters: [PeerMetric<u64>; 3] = [
        (
            "peer_excluded_sets",
            "Ticks that excluded the peer's set",
            |peer| peer.excluded_set_count,
        ),
        (
            "peer_outvoted",
            "Batches for which the peer's answers were outvoted",
            |peer| peer.outvoted_count,
        ),
        (
            "peer_violations",
            "Messages from the peer that no correct replica sends",
            |peer| peer.violation_count,
        ),
    ];
    for (name, help, get_value) in counters {
        let family = Family::<Labels, Counter>::default();
        for peer in peers {
            family
                .get_or_create(&create_labels(peer))
                .inc_by(get_value(peer));
        }
        registry.register(name, help, family);
    }
}
