//! Derives the outages from the schedule alone, so that no replica can lengthen one.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use vumara_protocol::{AGREEMENT_QUORUM, REPLICA_COUNT, ReplicaMask};

use super::Outage;
use crate::proxy::LinkSet;
use crate::scenario::{Fault, FaultKind, Occurrence, Scenario};

const HEAL_ALLOWANCE_US: u64 = 1_000_000;
pub(super) const START_ALLOWANCE_US: u64 = 2_000_000;
/// A replica with a lost disk counts this long after it and 5 others run, up to and above 1x.
const REJOIN_US: u64 = 2_000_000;
const LARGE_REJOIN_US: u64 = 5_000_000;
const NATIONAL_DEVICE_COUNT: f64 = 64_000.0;

/// When the schedule ran, on the recording clock.
#[derive(Debug, Default)]
pub struct ScheduleClock {
    pub start_us: u64,
    /// By scheduled offset. A process cannot start before the harness has replaced its disk.
    applied_times_us: BTreeMap<u64, u64>,
}

impl ScheduleClock {
    pub fn new(start_us: u64) -> Self {
        Self {
            start_us,
            ..Self::default()
        }
    }

    /// Records that the harness completed the event of `event_s` at `applied_us`.
    pub fn record_event(&mut self, event_s: f64, applied_us: u64) {
        self.applied_times_us
            .insert(round_to_us(event_s), applied_us);
    }

    fn get_applied_time_us(&self, offset_us: u64) -> u64 {
        (self.applied_times_us.get(&offset_us))
            .map_or(self.start_us + offset_us, |time_us| *time_us)
    }
}

fn round_to_us(seconds: f64) -> u64 {
    (seconds * 1e6).round() as u64
}

/// A fault that would end after `duration_s` stays in place during the drain.
fn get_interval_us(occurrence: &Occurrence, duration_s: f64) -> Range<u64> {
    let start_us = round_to_us(occurrence.start_s);
    let end_s = occurrence.end_s.filter(|&end_s| end_s <= duration_s);
    start_us..end_s.map_or(u64::MAX, |end_s| round_to_us(end_s).max(start_us + 1))
}

/// Returns whether 5 of `candidates` all reach each other.
fn has_quorum(candidates: ReplicaMask, blocked_links: LinkSet) -> bool {
    (0..=ReplicaMask::ALL.0)
        .map(ReplicaMask)
        .filter(|group| group.len() == AGREEMENT_QUORUM && group.difference(candidates).is_empty())
        .any(|group| {
            let mut pairs = group.iter().flat_map(|a| group.iter().map(move |b| (a, b)));
            !pairs.any(|(source, destination)| blocked_links.contains(source, destination))
        })
}

/// The replicas that do not count because a fault destroyed their disks.
#[derive(Default)]
struct LostDisks {
    replicas: ReplicaMask,
    rejoin_times_us: [Option<u64>; REPLICA_COUNT],
}

impl LostDisks {
    /// Returns the replicas that count again from `now_us`, and restarts the others' delays.
    fn advance_time(&mut self, now_us: u64, down: ReplicaMask, delay_us: u64) -> ReplicaMask {
        let rejoined: ReplicaMask = (self.replicas.difference(down).iter())
            .filter(|replica| self.rejoin_times_us[replica.index()] == Some(now_us))
            .collect();
        self.replicas = self.replicas.difference(rejoined);
        let running = ReplicaMask::ALL.difference(down).difference(self.replicas);
        let previous_times_us = std::mem::take(&mut self.rejoin_times_us);
        if running.len() >= AGREEMENT_QUORUM {
            for index in self
                .replicas
                .difference(down)
                .iter()
                .map(|replica| replica.index())
            {
                self.rejoin_times_us[index] = previous_times_us[index].or(Some(now_us + delay_us));
            }
        }
        rejoined
    }
}

/// Returns the intervals in which `occurrences` leave fewer than 5 correct replicas running and
/// connected. `device_count` counts the railway's trains and sensors.
pub fn find_outages(
    scenario: &Scenario,
    occurrences: &[Occurrence],
    device_count: u32,
    clock: &ScheduleClock,
) -> Vec<Outage> {
    let load_factor =
        (scenario.load.steps.iter()).fold(1.0, |factor, step| step.factor.max(factor));
    let rejoin_us = match f64::from(device_count) * load_factor > NATIONAL_DEVICE_COUNT {
        true => LARGE_REJOIN_US,
        false => REJOIN_US,
    };
    let intervals_us = Vec::from_iter(
        (occurrences.iter()).map(|occurrence| get_interval_us(occurrence, scenario.duration_s)),
    );
    let mut events_us: BTreeSet<u64> = (intervals_us.iter())
        .flat_map(|interval| [interval.start, interval.end])
        .collect();
    events_us.remove(&u64::MAX);
    let mut outages = Vec::<Outage>::new();
    let mut lost_disks = LostDisks::default();
    let mut previously_stopped = ReplicaMask::default();
    while let Some(now_us) = events_us.pop_first() {
        let active: Vec<_> = (occurrences.iter().zip(&intervals_us))
            .filter(|(_, interval)| interval.contains(&now_us))
            .map(|(occurrence, _)| {
                (
                    &scenario.faults[occurrence.fault_index],
                    occurrence.replicas,
                )
            })
            .collect();
        let find_replicas = |predicate: fn(&Fault) -> bool| -> ReplicaMask {
            let matching = active.iter().filter(|(fault, _)| predicate(fault));
            matching.flat_map(|(_, replicas)| replicas.iter()).collect()
        };
        let blocked_links = (active.iter())
            .map(|&(fault, replicas)| LinkSet::from_fault(fault, replicas))
            .fold(LinkSet::default(), LinkSet::union);
        let stopped =
            find_replicas(|fault| fault.kind.stops_process() || fault.kind == FaultKind::FullDisk);
        let down = ReplicaMask(stopped.0 | find_replicas(|fault| fault.kind == FaultKind::Pause).0);
        let started = std::mem::replace(&mut previously_stopped, stopped).difference(stopped);
        lost_disks.replicas.0 |= find_replicas(|fault| fault.kind.damages_disk()).0;
        let rejoined = lost_disks.advance_time(now_us, down, rejoin_us);
        events_us.extend(lost_disks.rejoin_times_us.iter().flatten());
        let unusable = find_replicas(|fault| {
            fault.isolate_devices
                || (fault.kind.is_byzantine() && fault.kind != FaultKind::LyingStateTransfer)
        });
        let usable =
            ReplicaMask::ALL.difference(ReplicaMask(down.0 | lost_disks.replicas.0 | unusable.0));

        let open = outages.last_mut().filter(|outage| outage.heal_us.is_none());
        match (open, has_quorum(usable, blocked_links)) {
            (None, false) => outages.push(Outage {
                start_us: clock.start_us + now_us,
                heal_us: None,
                end_us: None,
            }),
            (Some(outage), true) => {
                let is_needed = |replicas| !has_quorum(usable.difference(replicas), blocked_links);
                let allowance_us = match (is_needed(rejoined), is_needed(started)) {
                    // Its process started at least `START_ALLOWANCE_US` ago.
                    (true, _) => 0,
                    (false, true) => START_ALLOWANCE_US,
                    (false, false) => HEAL_ALLOWANCE_US,
                };
                let heal_us = clock.get_applied_time_us(now_us);
                (outage.heal_us, outage.end_us) = (Some(heal_us), Some(heal_us + allowance_us));
            }
            _ => {}
        }
    }
    outages
}
