//! Measures each `recover` fault from the recorded history.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::Result;
use vumara_authority::{Encoding, Outcome, TrainReply};
use vumara_history::{Event, History, Recovery};
use vumara_protocol::{DeviceClass, DeviceId, InputKind};

use super::cluster::TestCluster;
use crate::report::{DisasterReport, Report, convert_to_ms};
use crate::scenario::Scenario;

/// What the trains did in one epoch.
#[derive(Default)]
struct EpochTrains {
    requesting: BTreeSet<DeviceId>,
    first_accepted_us: BTreeMap<DeviceId, u64>,
}

fn collect_trains(history: &History) -> Result<BTreeMap<u32, EpochTrains>> {
    let (roster, mut epochs) = (history.header.roster, BTreeMap::<_, EpochTrains>::new());
    history.visit_events(|stream_index, event| {
        let device = event.get_device();
        if !matches!(roster.classify_device(device), Some(DeviceClass::Train(_))) {
            return;
        }
        let trains = epochs
            .entry(history.get_stream_epoch(stream_index))
            .or_default();
        match event {
            Event::Input { header, .. } if header.kind == InputKind::Request => {
                trains.requesting.insert(device);
            }
            Event::Certificate {
                certificate,
                received_us,
            } => {
                let reply = TrainReply::decode(&certificate.answer.decision);
                if reply.is_ok_and(|it| matches!(it.outcome, Outcome::Accepted(_))) {
                    trains
                        .first_accepted_us
                        .entry(device)
                        .or_insert(received_us);
                }
            }
            _ => {}
        }
    })?;
    Ok(epochs)
}

/// Reports how long the trains of `cluster` waited after each loss. One that is never accepted is a violation.
pub fn add_disasters(
    report: &mut Report,
    scenario: &Scenario,
    cluster: &TestCluster,
    history_directory: &Path,
) -> Result<()> {
    if cluster.disasters.is_empty() {
        return Ok(());
    }
    let mut epochs = collect_trains(&History::load(history_directory)?)?;
    for (disaster, recovery) in cluster
        .disasters
        .iter()
        .zip(Recovery::load_all(history_directory)?)
    {
        let (area, epoch) = (cluster.area, recovery.epoch);
        let trains = epochs.remove(&epoch).unwrap_or_default();
        // In a network only the trains in an area, or just before it, ask there.
        let min_count = if scenario.is_network() {
            1
        } else {
            scenario.railway.train_count as usize
        };
        let (accepted_count, expected_count) = (
            trains.first_accepted_us.len(),
            trains.requesting.len().max(min_count),
        );
        if accepted_count < expected_count {
            report.violations.push(format!(
                "area={area}: epoch={epoch} has accepted a request of train_count={accepted_count}, expected {expected_count}"
            ));
        }
        let measure_ms = |time_us: u64| convert_to_ms(time_us.saturating_sub(disaster.loss_us));
        report.disasters.push(DisasterReport {
            area,
            epoch,
            may_have_lost_answers: recovery.may_have_lost_answers,
            installed_ms: disaster.installed_us.map(measure_ms),
            accepted_train_count: accepted_count,
            accepted_ms: trains.first_accepted_us.into_values().max().map(measure_ms),
        });
    }
    Ok(())
}
