//! The report of a run.
//!
//! - `valid`, `invalid_reasons`: False if any occurrence of a fault had no effect (`faults[]`), a
//!   correct replica exited unscheduled, or the load generator sent 0.1% of the inputs over 250 ms
//!   late, or one over 1 s.
//! - `violations`: The checker's findings (20 per promise), collisions, derailments, and inputs unanswered when
//!   the drain ends outside an outage
//! - `warnings`: For example, 3 replicas lied without a restart in between, which may exceed the
//!   fault limit. Violations still count.
//! - `deadline_met`: No counted wait exceeded 1 s, and each of `links` met its own deadlines.
//! - `max_wait_without_allowances_ms`: The longest wait if every outage ends at its heal, or at the
//!   start of the fifth process
//! - `requests`, `reports`, `changed_reports`, `commands`: `offered`, `answered` and `excluded`
//!   calls, and the percentiles of counted waits. `extended` counts granting answers, and
//!   `repeated` the inputs that clients added.
//! - `switch_reports`: Those of `reports` that controllers sent
//! - `handovers`, `stops`, `detection_stops`, `switch_grants`, `stop_all`: The same for the events in
//!   `vumara_load::reactions`
//! - `railway`: `distance_m`, `junction_entry_count` and `switch_move_count` during the measurement,
//!   collisions, derailments, deadlocks, and `handover_share`: trains that entered a block which another had released
//! - `links[]`: Each class of radios, and the trackside links: the trains' `requests`, which no other
//!   field counts, their `first_permissions`, the traffic `up` and `down`, distance and brakings
//! - `load_cpu_s`, `train_traffic`: The generator's CPU time, and the bytes, writes and reads on
//!   the connections of trains without a radio
//! - `recovery_ms`, `outages`: From a heal until earlier inputs are answered and waits are under 1
//!   s
//! - `replicas[]`: CPU time, bytes, peak memory, outvoted answers, and what power losses undid.
//!   `catch_up_ms` runs from process start until it answers from a batch at most 100 ms old.
//! - `timeline[]`: Per second: all waits, the inputs certified so far, and each replica's memory,
//!   disk use and height
//!
//! If inputs stay unanswered after restarts, the harness restarts the devices, whose answers expose
//! lost state.
//!
//! In a network, a request's wait ends when every area of its path has answered, and the requests
//! that follow from a reply count as `repeated`. An outage of any area excludes waits in all of
//! them, except in `areas` and the two `unaffected_` fields, which count for the deadline. An area
//! that `is_failing` has an outage, and does not count. `border_handovers` are those of track
//! beyond a border, and `railway.border_crossing_count` counts the crossings of trains' heads.

mod links;
pub mod outage;
mod output;
mod summary;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Range;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use vumara_history::CheckReport;
use vumara_load::{LoadResult, Traffic, WaitLog, WaitSummary};
use vumara_protocol::ReplicaId;
use vumara_server::ReplicaStatus;

use crate::replica::PowerLossCounts;
use crate::scenario::{FaultKind, Occurrence};
use links::LinkReport;
use outage::{
    Outage, Recovery, SlotOutcome, ends_outside_outages, is_excluded, measure_recoveries,
    measure_unexcused_wait_us,
};

pub use output::OutputFile;

const FORMAT_VERSION: u32 = 1;
const DEADLINE_MS: f64 = 1_000.0;
const SECOND_US: u64 = 1_000_000;
/// The exit code of a valid run without a violation, in which a counted wait exceeded the deadline.
pub const DEADLINE_MISSED_EXIT_CODE: u8 = 3;
/// How long before or after its first answers a restarted replica's first set may be ordered.
const RESTART_MARGIN_US: u64 = 5_000_000;

#[derive(Serialize)]
pub struct Report {
    pub valid: bool,
    pub violations: Vec<String>,
    pub requests: RequestReport,
    /// In a network: the requests whose path is in one area, which the train can always use. None
    /// is excluded.
    pub unaffected_requests: WaitReport,
    /// The same for paths in several areas.
    pub unaffected_border_requests: WaitReport,
    pub reports: SensorReport,
    pub changed_reports: WaitReport,
    pub switch_reports: WaitReport,
    pub handovers: HandoverReport,
    pub border_handovers: WaitReport,
    pub stops: WaitReport,
    pub detection_stops: WaitReport,
    pub switch_grants: WaitReport,
    pub stop_all: WaitReport,
    pub railway: RailwayReport,
    pub areas: Vec<AreaReport>,
    pub links: Vec<LinkReport>,
    pub recovery_ms: Option<f64>,
    pub replicas: Vec<ReplicaReport>,
    pub faults: Vec<FaultReport>,

    pub format_version: u32,
    /// Whether every wait outside the outages was within [`DEADLINE_MS`], or the deadlines of its radio.
    pub deadline_met: bool,
    /// The longest wait outside the outages, if each ends at its heal or at the fifth start.
    pub max_wait_without_allowances_ms: f64,
    pub invalid_reasons: Vec<String>,
    pub warnings: Vec<String>,
    pub duration_s: f64,
    pub commands: WaitReport,
    pub max_schedule_lag_ms: f64,
    pub load_cpu_s: f64,
    pub train_traffic: Traffic,
    pub outages: Vec<OutageReport>,
    pub disasters: Vec<DisasterReport>,
    pub check: Option<CheckSummary>,
    pub timeline: Vec<TimelineEntry>,
    /// Start-up, the outages and their allowances, on the recording clock.
    #[serde(skip)]
    pub excluded_us: Vec<Range<u64>>,
    /// The times around each reconnection to a replica, which may have restarted.
    #[serde(skip)]
    pub restarts_us: Vec<Range<u64>>,
}

/// `offered` and `answered` count all inputs. The percentiles omit `excluded` of them, whose
/// waits count in `max_ms` with their longest part outside the outages and allowances.
#[derive(Serialize)]
pub struct WaitReport {
    #[serde(flatten)]
    pub waits: WaitSummary,
    pub excluded: u64,
}

#[derive(Serialize)]
pub struct RequestReport {
    #[serde(flatten)]
    pub inputs: WaitReport,
    pub extended: u64,
    pub repeated: u64,
}

#[derive(Serialize)]
pub struct SensorReport {
    #[serde(flatten)]
    pub inputs: WaitReport,
    pub repeated: u64,
}

/// The `interrupted` handovers count only in `max_ms`, with their waits until the interruption.
#[derive(Serialize)]
pub struct HandoverReport {
    #[serde(flatten)]
    pub events: WaitReport,
    pub interrupted: u64,
}

#[derive(Serialize)]
pub struct RailwayReport {
    #[serde(flatten)]
    pub statistics: vumara_railway::Statistics,
    /// The share of trains that entered a block which another train had released.
    pub handover_share: f64,
    pub passed_sensor_count: u64,
    pub rescued_train_count: u64,
    pub repaired_switch_count: u64,
    pub train_restart_count: u64,
    pub checked_permission_count: u64,
}

/// One area of a network. No wait is excluded.
#[derive(Serialize)]
pub struct AreaReport {
    pub name: String,
    pub is_failing: bool,
    #[serde(flatten)]
    pub waits: WaitSummary,
    pub distance_m: u64,
}

#[derive(Serialize)]
pub struct ReplicaReport {
    pub implementation: String,
    pub cpu_s: f64,
    pub peak_rss_bytes: u64,
    pub sent_bytes: u64,
    pub outvoted_count: u64,
    pub catch_up_ms: Option<f64>,
    pub peer_sent_bytes: u64,
    #[serde(flatten)]
    pub power_losses: PowerLossCounts,
    pub restarts: Vec<RestartReport>,
    pub last_status: Option<ReplicaStatus>,
}

#[derive(Serialize)]
pub struct RestartReport {
    pub at_s: f64,
    pub missed_batch_count: u64,
    pub catch_up_ms: f64,
    /// If false, the process ended first, and `catch_up_ms` is a lower bound.
    pub is_complete: bool,
}

#[derive(Serialize)]
pub struct FaultReport {
    pub kind: FaultKind,
    pub effect_count: u64,
    pub occurrences: Vec<OccurrenceReport>,
}

#[derive(Serialize)]
pub struct OccurrenceReport {
    replicas: Vec<ReplicaId>,
    start_s: f64,
    end_s: Option<f64>,
    effect_count: u64,
}

impl OccurrenceReport {
    pub fn new(occurrence: &Occurrence, effect_count: u64) -> Self {
        Self {
            replicas: occurrence.replicas.iter().collect(),
            start_s: occurrence.start_s,
            end_s: occurrence.end_s,
            effect_count,
        }
    }
}

#[derive(Serialize)]
pub struct OutageReport {
    pub start_s: f64,
    pub heal_s: Option<f64>,
    pub recovery_ms: Option<f64>,
    /// If false, `recovery_ms` is a lower bound.
    pub is_complete: bool,
}

/// One occurrence of `recover`. Times count from the loss.
#[derive(Serialize)]
pub struct DisasterReport {
    pub area: u32,
    pub epoch: u32,
    pub may_have_lost_answers: bool,
    /// Until the last operator's command had returned.
    pub installed_ms: Option<f64>,
    pub accepted_train_count: usize,
    /// Until each of those trains had an accepted request.
    pub accepted_ms: Option<f64>,
}

#[derive(Default, Serialize)]
pub struct CheckSummary {
    pub duration_s: f64,
    pub violation_count: u64,
    #[serde(flatten)]
    pub statistics: vumara_history::Statistics,
}

/// The inputs that were scheduled in one second, outages included.
#[derive(Serialize)]
pub struct TimelineEntry {
    pub at_s: u64,
    pub requests: WaitSummary,
    pub reports: WaitSummary,
    pub handovers: WaitSummary,
    pub stops: WaitSummary,
    pub stop_all: WaitSummary,
    /// By area of a network: the longest wait.
    pub area_max_ms: Vec<f64>,
    /// The inputs that had an answer of their own by the start of this second, since start-up.
    pub certified_count: u64,
    pub replicas: Vec<ReplicaSample>,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct ReplicaSample {
    pub rss_bytes: u64,
    pub disk_bytes: u64,
    pub executed_height: u64,
}

pub fn convert_to_ms(duration_us: u64) -> f64 {
    duration_us as f64 / 1e3
}

pub fn convert_to_s(duration_us: u64) -> f64 {
    (duration_us / 1_000) as f64 / 1e3
}

impl Report {
    /// Fills in what follows from the load generator's results.
    pub fn new(load: &LoadResult, outages: &[Outage]) -> Self {
        let recoveries = measure_recoveries(outages, &merge_slots(load));
        let get_offset_s = |time_us: u64| convert_to_s(time_us.saturating_sub(load.start_us));
        let describe_outage = |(outage, recovery): (&Outage, &Recovery)| OutageReport {
            start_s: get_offset_s(outage.start_us),
            heal_s: outage.heal_us.map(get_offset_s),
            recovery_ms: recovery.duration_us.map(convert_to_ms),
            is_complete: recovery.is_complete,
        };
        let railway = load.railway;
        let excluded_us = outages.iter().map(Outage::get_excluded_us);
        let unhealed_us = Vec::from_iter(outages.iter().map(Outage::get_unhealed_us));
        let mut report = Self {
            valid: true,
            disasters: Vec::new(),
            violations: load.violations.clone(),
            requests: RequestReport {
                inputs: summarize_waits(&load.requests, outages),
                extended: load.extended_count,
                repeated: load.repeated_request_count,
            },
            unaffected_requests: summarize_waits(&load.unaffected_requests, &[]),
            unaffected_border_requests: summarize_waits(&load.unaffected_border_requests, &[]),
            reports: SensorReport {
                inputs: summarize_waits(&load.reports, outages),
                repeated: load.repeated_report_count,
            },
            changed_reports: summarize_waits(&load.changed_reports, outages),
            switch_reports: summarize_waits(&load.switch_reports, outages),
            detection_stops: summarize_waits(&load.detection_stops, outages),
            switch_grants: summarize_waits(&load.switch_grants, outages),
            handovers: summarize_handovers(load, outages),
            border_handovers: summarize_waits(&load.border_handovers, outages),
            stops: summarize_waits(&load.stops, outages),
            stop_all: summarize_waits(&load.stop_all, outages),
            railway: RailwayReport {
                statistics: railway,
                passed_sensor_count: load.passed_sensor_count,
                rescued_train_count: load.rescued_train_count,
                repaired_switch_count: load.repaired_switch_count,
                train_restart_count: load.train_restart_count,
                checked_permission_count: load.checked_permission_count,
                handover_share: railway.handover_train_count as f64
                    / railway.train_count.max(1) as f64,
            },
            areas: Vec::from_iter(load.areas.iter().map(|area| AreaReport {
                name: area.name.clone(),
                is_failing: area.is_failing,
                waits: area.waits.summarize(|_, _| true),
                distance_m: area.distance_m,
            })),
            links: Vec::from_iter(load.links.iter().map(|it| LinkReport::new(it, outages))),
            recovery_ms: recoveries
                .iter()
                .filter_map(|recovery| recovery.duration_us)
                .max()
                .map(convert_to_ms),
            replicas: Vec::new(),
            faults: Vec::new(),
            format_version: FORMAT_VERSION,
            deadline_met: false,
            max_wait_without_allowances_ms: [&load.requests, &load.reports, &load.commands]
                .into_iter()
                .map(|log| measure_max_wait_ms(log, &unhealed_us))
                .fold(0.0, f64::max),
            invalid_reasons: Vec::new(),
            warnings: Vec::new(),
            duration_s: get_offset_s(load.end_us),
            commands: summarize_waits(&load.commands, outages),
            max_schedule_lag_ms: convert_to_ms(load.schedule_lag.max_us),
            train_traffic: load.train_traffic,
            load_cpu_s: convert_to_s(load.cpu_us),
            outages: outages
                .iter()
                .zip(&recoveries)
                .map(describe_outage)
                .collect(),
            check: None,
            timeline: build_timeline(load),
            restarts_us: (load.replicas.iter().flat_map(|it| &it.catch_ups))
                .map(|it| {
                    it.connected_us.saturating_sub(RESTART_MARGIN_US)
                        ..it.current_us.saturating_add(RESTART_MARGIN_US)
                })
                .collect(),
            excluded_us: std::iter::once(0..load.start_us)
                .chain(excluded_us)
                .collect(),
        };
        if load.is_behind_schedule() {
            report.invalidate(format!(
                "the load generator fell behind its schedule: late_count={} max_lag_ms={}",
                load.schedule_lag.late_count, report.max_schedule_lag_ms
            ));
        }
        let classes = [
            &report.requests.inputs,
            &report.reports.inputs,
            &report.commands,
        ];
        let unanswered_count: u64 = classes
            .iter()
            .map(|class| class.waits.offered - class.waits.answered)
            .sum();
        if unanswered_count > 0 {
            report.warnings.push(format!(
                "unanswered_count={unanswered_count} inputs at the end"
            ));
        }
        report.deadline_met = report.compute_max_wait_ms() <= DEADLINE_MS
            && report.links.iter().all(|it| it.deadline_met);
        let unexcused_count: u64 = [&load.requests, &load.reports, &load.commands]
            .into_iter()
            .flat_map(|log| log.slots.values())
            .filter(|slot| ends_outside_outages(outages, slot))
            .map(|slot| slot.offered - slot.answered)
            .sum();
        if unexcused_count > 0 {
            report.deadline_met = false;
            report.violations.push(format!(
                "Deadline: unanswered_count={unexcused_count} inputs after the drain, outside an outage"
            ));
        }
        if railway.collision_count > 0 {
            report.violations.push(format!(
                "Collision: collision_count={}",
                railway.collision_count
            ));
        }
        if railway.derailment_count > 0 {
            let count = railway.derailment_count;
            (report.violations).push(format!("Derailment: derailment_count={count}"));
        }
        report
    }

    fn compute_max_wait_ms(&self) -> f64 {
        let working_areas = self.areas.iter().filter(|area| !area.is_failing);
        [
            &self.requests.inputs,
            &self.unaffected_requests,
            &self.unaffected_border_requests,
            &self.reports.inputs,
            &self.commands,
        ]
        .map(|class| class.waits.max_ms)
        .into_iter()
        .chain(working_areas.map(|area| area.waits.max_ms))
        .fold(0.0, f64::max)
    }

    pub fn invalidate(&mut self, reason: String) {
        self.valid = false;
        self.invalid_reasons.push(reason);
    }

    /// Call it once per area.
    pub fn add_check(&mut self, (check, duration): (CheckReport, Duration)) {
        self.violations
            .extend(check.violations.iter().map(ToString::to_string));
        let summary = self.check.get_or_insert_default();
        summary.duration_s += convert_to_s(duration.as_micros() as u64);
        summary.violation_count += check.violation_count;
        summary.statistics = check.statistics.merge(summary.statistics.clone());
    }

    /// Writes the file, prints the summary, and returns the exit code.
    pub fn publish(&self, file: Option<OutputFile>) -> Result<ExitCode> {
        if let Some(file) = file {
            file.write_json(self)?;
        }
        summary::print_summary(self)?;
        Ok(self.get_exit_code())
    }

    fn get_exit_code(&self) -> ExitCode {
        match (self.valid && self.violations.is_empty(), self.deadline_met) {
            (true, true) => ExitCode::SUCCESS,
            (true, false) => ExitCode::from(DEADLINE_MISSED_EXIT_CODE),
            (false, _) => ExitCode::FAILURE,
        }
    }
}

fn merge_slots(load: &LoadResult) -> BTreeMap<u64, SlotOutcome> {
    let mut slots = BTreeMap::<u64, SlotOutcome>::new();
    for (&start_us, slot) in [&load.requests, &load.reports, &load.commands]
        .into_iter()
        .flat_map(|log| &log.slots)
    {
        let outcome = slots.entry(start_us).or_default();
        outcome.max_wait_us = outcome.max_wait_us.max(slot.max_wait_us);
        outcome.last_completion_us = outcome.last_completion_us.max(slot.last_completion_us);
        outcome.has_unanswered |= slot.answered < slot.offered;
    }
    slots
}

fn measure_max_wait_ms(log: &WaitLog, excused_us: &[Range<u64>]) -> f64 {
    let waits_us = (log.slots.iter())
        .map(|(&start_us, slot)| measure_unexcused_wait_us(excused_us, start_us, slot));
    convert_to_ms(waits_us.max().unwrap_or(0))
}

fn summarize_waits(log: &WaitLog, outages: &[Outage]) -> WaitReport {
    let excluded_us = Vec::from_iter(outages.iter().map(Outage::get_excluded_us));
    let included = log.summarize(|start_us, slot| !is_excluded(outages, start_us, slot));
    let WaitSummary {
        offered, answered, ..
    } = log.summarize(|_, _| true);
    WaitReport {
        excluded: offered - included.offered,
        waits: WaitSummary {
            offered,
            answered,
            max_ms: included.max_ms.max(measure_max_wait_ms(log, &excluded_us)),
            ..included
        },
    }
}

fn summarize_handovers(load: &LoadResult, outages: &[Outage]) -> HandoverReport {
    let mut events = summarize_waits(&load.handovers, outages);
    let interrupted = summarize_waits(&load.interrupted_handovers, outages).waits;
    events.waits.max_ms = events.waits.max_ms.max(interrupted.max_ms);
    HandoverReport {
        events,
        interrupted: interrupted.offered,
    }
}

fn build_timeline(load: &LoadResult) -> Vec<TimelineEntry> {
    let second_count = ((load.end_us - load.start_us + SECOND_US / 2) / SECOND_US).max(1);
    // The first and the last entry also take the slots that start outside the measurement.
    let get_boundary_us = |at_s: u64| match at_s {
        0 => 0,
        _ if at_s == second_count => u64::MAX,
        _ => load.start_us + at_s * SECOND_US,
    };
    let build_entry = |at_s: u64| {
        let start_us = get_boundary_us(at_s)..get_boundary_us(at_s + 1);
        TimelineEntry {
            at_s,
            requests: load.requests.summarize_range(start_us.clone()),
            reports: load.reports.summarize_range(start_us.clone()),
            handovers: load.handovers.summarize_range(start_us.clone()),
            stops: load.stops.summarize_range(start_us.clone()),
            area_max_ms: (load.areas.iter())
                .map(|area| area.waits.summarize_range(start_us.clone()).max_ms)
                .collect(),
            stop_all: load.stop_all.summarize_range(start_us),
            certified_count: 0,
            replicas: Vec::new(),
        }
    };
    (0..second_count).map(build_entry).collect()
}
