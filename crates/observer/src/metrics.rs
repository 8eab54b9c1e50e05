//! The observer's `/metrics`. They derive from verified data, so no replica can falsify them.

use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use vumara_config::ClusterConfig;

use crate::activity::ActiveDevices;
use crate::changes::list_retired_blocks;
use crate::dashboard::{SwitchCounts, TrainCounts};
use crate::follower::FollowerStatus;

/// Returns the OpenMetrics text.
pub fn encode_metrics(
    config: &ClusterConfig,
    status: &FollowerStatus,
    devices: ActiveDevices,
    trains: TrainCounts,
    switches: SwitchCounts,
    fault_margin: Option<i32>,
) -> String {
    let mut registry = Registry::with_prefix("vumara_observer");
    let log = &status.log;
    let failing_sources = status
        .sources
        .iter()
        .filter(|source| source.error.is_some());
    let gauges: [(&str, &str, u64); _] = [
        ("height", "The last height in the audit log", status.height),
        ("log_bytes", "The size of the audit log", log.byte_count),
        (
            "gaps",
            "Gaps between the retained segments",
            log.gaps.len() as u64,
        ),
        (
            "forked",
            "Whether the replicas certified a conflicting history",
            log.fork.is_some().into(),
        ),
        (
            "space_low",
            "Whether the log is near its size limit or the end of its disk",
            log.is_space_low.into(),
        ),
        (
            "labels_disputed",
            "Whether batch times disagree with the observer's clock",
            log.are_labels_disputed.into(),
        ),
        (
            "failing_sources",
            "Replicas whose last response failed or was invalid",
            failing_sources.count() as u64,
        ),
        (
            "sensors",
            "Sensors in the roster whose blocks are not retired",
            u64::from(config.roster.sensor_count) - list_retired_blocks(config).len() as u64,
        ),
        (
            "active_sensors",
            "Sensors with an executed input within report_max_age_ms",
            devices.sensor_count,
        ),
        (
            "active_trains",
            "Trains with an executed input within report_max_age_ms",
            devices.train_count,
        ),
        (
            "registered_trains",
            "Trains that hold blocks",
            trains.registered_count,
        ),
        (
            "silent_trains",
            "Trains that hold blocks, are not being removed, and have had no request within permission_lifetime_ms",
            trains.silent_count,
        ),
        (
            "failed_switches",
            "Controlled switches that are trailed, wrongly set, undetected, overdue or without a report, and not clamped",
            switches.failed_count,
        ),
        (
            "clamped_switches",
            "Switches that dispatchers have clamped",
            switches.clamped_count,
        ),
    ];
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value));
    }
    if let Some(margin) = fault_margin {
        registry.register(
            "fault_margin",
            "As in `vumara status`",
            ConstGauge::new(i64::from(margin)),
        );
    }
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry)
        .expect("writing to a String cannot fail");
    text
}
