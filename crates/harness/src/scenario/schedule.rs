//! Expands repeated and random faults into occurrences with fixed times and replicas.

use rand::rngs::ChaCha8Rng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use vumara_config::ReplicaEntry;
use vumara_protocol::{MATCH_QUORUM, REPLICA_COUNT, ReplicaId, ReplicaMask};

use super::{Fault, FaultKind, Scenario};

/// One activation of a fault.
#[derive(Clone, Debug, PartialEq)]
pub struct Occurrence {
    /// The index in [`Scenario::faults`].
    pub fault_index: usize,
    pub replicas: ReplicaMask,
    pub start_s: f64,
    /// `None` lasts until the end.
    pub end_s: Option<f64>,
}

impl Occurrence {
    /// Returns why a run is invalid if this occurrence of `fault` did nothing.
    pub fn describe_missing_effect(&self, fault: &Fault) -> String {
        format!(
            "faults[{}] (kind={}) had no effect at start_s={:.3}",
            self.fault_index, fault.kind, self.start_s
        )
    }
}

/// Returns every occurrence in order of start.
pub(super) fn expand_faults(scenario: &Scenario, entries: &[ReplicaEntry]) -> Vec<Occurrence> {
    let mut occurrences = Vec::new();
    let mut replica_random = ChaCha8Rng::seed_from_u64(scenario.seed);
    for (fault_index, fault) in scenario.faults.iter().enumerate() {
        for repetition in 0..fault.repeat_count.unwrap_or(1) {
            let nominal_s = fault.at_s + f64::from(repetition) * fault.period_s.unwrap_or(0.0);
            let start_s = nominal_s + draw_jitter(scenario.seed, nominal_s, fault);
            let mut replicas = draw_replicas(fault, &mut replica_random);
            if fault.kind == FaultKind::ImplementationBug {
                replicas = add_same_implementation(replicas, entries);
            }
            occurrences.push(Occurrence {
                fault_index,
                replicas,
                start_s,
                end_s: fault.duration_s.map(|duration_s| start_s + duration_s),
            });
        }
    }
    occurrences.sort_by(|first, second| first.start_s.total_cmp(&second.start_s));
    occurrences
}

/// Like [`expand_faults`], for the faults of `area`.
pub fn expand_area_faults(
    scenario: &Scenario,
    area: u32,
    entries: &[ReplicaEntry],
) -> Vec<Occurrence> {
    let mut occurrences = expand_faults(scenario, entries);
    occurrences.retain(|occurrence| scenario.faults[occurrence.fault_index].area == area);
    occurrences
}

/// Depends only on the seed and the nominal time, so that faults with equal timing stay aligned.
fn draw_jitter(seed: u64, nominal_s: f64, fault: &Fault) -> f64 {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    random.set_stream(1 + (nominal_s * 1e3).round() as u64);
    random.random::<f64>() * fault.jitter_s.unwrap_or(0.0)
}

fn draw_replicas(fault: &Fault, random: &mut impl RngExt) -> ReplicaMask {
    let listed: ReplicaMask = fault.replicas.iter().copied().collect();
    let Some(count) = fault.random_replica_count else {
        return listed;
    };
    let candidates = if listed.is_empty() {
        ReplicaMask::ALL
    } else {
        listed
    };
    candidates
        .iter()
        .sample(random, count)
        .into_iter()
        .collect()
}

fn add_same_implementation(listed: ReplicaMask, entries: &[ReplicaEntry]) -> ReplicaMask {
    ReplicaId::all()
        .filter(|replica| {
            let name = &entries[replica.index()].implementation;
            listed
                .iter()
                .any(|other| &entries[other.index()].implementation == name)
        })
        .collect()
}

/// Returns the replicas that any fault which satisfies `predicate` ever affects.
pub fn find_affected_replicas(
    scenario: &Scenario,
    occurrences: &[Occurrence],
    predicate: impl Fn(&Fault) -> bool,
) -> ReplicaMask {
    occurrences
        .iter()
        .filter(|occurrence| predicate(&scenario.faults[occurrence.fault_index]))
        .flat_map(|occurrence| occurrence.replicas.iter())
        .collect()
}

/// Returns the first replicas that exceed the fault limit together. A Byzantine replica counts
/// until it restarts as a correct one, because only then can a device discard its earlier votes.
pub fn find_excess_byzantine(
    scenario: &Scenario,
    occurrences: &[Occurrence],
) -> Option<ReplicaMask> {
    let get_kind = |occurrence: &Occurrence| scenario.faults[occurrence.fault_index].kind;
    let get_end_s = |occurrence: &Occurrence| occurrence.end_s.unwrap_or(f64::INFINITY);
    // By replica, when its last Byzantine fault ends, and when it is stopped for the repair.
    let mut intervals_s = [(f64::INFINITY, 0.0_f64); REPLICA_COUNT];
    for occurrence in occurrences {
        for replica in occurrence.replicas.iter() {
            let (end_s, repair_s) = &mut intervals_s[replica.index()];
            if get_kind(occurrence).is_byzantine() {
                let previous_end_s = if repair_s.is_infinite() { *end_s } else { 0.0 };
                (*end_s, *repair_s) = (get_end_s(occurrence).max(previous_end_s), f64::INFINITY);
            } else if get_kind(occurrence).stops_process() && get_end_s(occurrence) >= *end_s {
                *repair_s = occurrence.start_s.min(*repair_s);
            }
        }
        let faulty: ReplicaMask = ReplicaId::all()
            .filter(|replica| intervals_s[replica.index()].1 > occurrence.start_s)
            .collect();
        if faulty.len() >= MATCH_QUORUM {
            return Some(faulty);
        }
    }
    None
}
