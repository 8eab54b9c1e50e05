use vumara_protocol::ReplicaMask;

use super::*;
use crate::scenario::{Occurrence, Scenario};

const MS: u64 = 1_000;
const NEVER_MS: u64 = u64::MAX / MS;
const CRASH: &str = "'crash'";
const WIPE: &str = "'wipe_disk'";

/// Returns the start and the end of each exclusion in milliseconds. Each of `faults` is a kind,
/// the replica mask, the start in seconds and the duration.
fn list_exclusions(device_count: u32, faults: &[(&str, u8, f64, f64)]) -> Vec<(u64, u64)> {
    let mut scenario = Scenario::default();
    let mut occurrences = Vec::new();
    for (fault_index, &(kind, replicas, start_s, duration_s)) in faults.iter().enumerate() {
        scenario
            .faults
            .push(toml::from_str(&format!("kind = {kind}")).unwrap());
        occurrences.push(Occurrence {
            fault_index,
            replicas: ReplicaMask(replicas),
            start_s,
            end_s: Some(start_s + duration_s),
        });
    }
    let outages = find_outages(
        &scenario,
        &occurrences,
        device_count,
        &ScheduleClock::new(0),
    );
    let intervals = outages.iter().map(Outage::get_excluded_us);
    intervals
        .map(|interval| (interval.start / MS, interval.end / MS))
        .collect()
}

fn build_outage(start_us: u64, heal_us: u64, end_us: u64) -> Outage {
    Outage {
        start_us,
        heal_us: Some(heal_us),
        end_us: Some(end_us),
    }
}

/// Each slot is its start and its longest wait, in milliseconds.
fn build_slots(waits_ms: &[(u64, u64)]) -> BTreeMap<u64, SlotOutcome> {
    let build_slot = |&(start_ms, wait_ms): &(u64, u64)| {
        let slot = SlotOutcome {
            max_wait_us: wait_ms * MS,
            last_completion_us: (start_ms + wait_ms) * MS,
            has_unanswered: false,
        };
        (start_ms * MS, slot)
    };
    waits_ms.iter().map(build_slot).collect()
}

#[test]
fn a_restarted_replica_counts_from_its_process_start() {
    // 0.1 + 0.2 exceeds 0.3 in floating point.
    let faults = [
        (CRASH, 0x03, 0.1, 0.2),
        (CRASH, 0x0c, 0.3, 0.05),
        (CRASH, 0x30, 0.4, 0.05),
    ];
    assert_eq!(list_exclusions(1, &faults), []);
}

#[test]
fn the_allowance_is_one_second_after_a_heal_and_two_after_a_start() {
    for (kind, expected_end_ms) in [
        ("'pause'", 3_010),
        ("'partition'", 3_010),
        ("'partition'\none_way = true", 3_010),
        ("'flood'", 3_010),
        (CRASH, 4_010),
        ("'power_loss'", 4_010),
        ("'full_disk'", 4_010),
    ] {
        let faults = [("'slow_disk'", 0x7f, 2.0, 7.0), (kind, 0x07, 2.0, 0.01)];
        assert_eq!(
            list_exclusions(1, &faults),
            [(2_000, expected_end_ms)],
            "{kind}"
        );
    }
}

#[test]
fn faults_that_leave_five_correct_connected_replicas_exclude_nothing() {
    for (kind, replicas) in [
        ("'partition'", 0x03),
        ("'partition'\none_way = true", 0x1f),
        ("'slow_execution'", 0x7f),
        ("'clock_offset'", 0x7f),
        (WIPE, 0x03),
    ] {
        assert_eq!(
            list_exclusions(1, &[(kind, replicas, 1.0, 1.0)]),
            [],
            "{kind}"
        );
    }
}

#[test]
fn a_lost_disk_counts_a_fixed_time_after_it_and_five_others_run() {
    let faults = [(WIPE, 0x01, 1.0, 1.0), ("'flood'", 0x06, 0.0, 20.0)];
    assert_eq!(list_exclusions(64_000, &faults), [(1_000, 4_000)]);
    assert_eq!(list_exclusions(64_001, &faults), [(1_000, 7_000)]);
    let faults = [
        (WIPE, 0x03, 1.0, 1.0),
        (CRASH, 0x04, 3.0, 1.0),
        (CRASH, 0x04, 5.9, 1.0),
    ];
    assert_eq!(
        list_exclusions(1, &faults),
        [(3_000, 6_000), (5_900, 8_900)]
    );
    assert_eq!(
        list_exclusions(1, &[(WIPE, 0x03, 1.0, 1.0), (CRASH, 0x0c, 4.0, 1.0)]),
        []
    );
    assert_eq!(
        list_exclusions(1, &[(WIPE, 0x07, 1.0, 1.0)]),
        [(1_000, NEVER_MS)]
    );
}

#[test]
fn a_fault_that_outlasts_the_measurement_never_heals() {
    assert_eq!(
        list_exclusions(1, &[(CRASH, 0x07, 29.0, 2.0)]),
        [(29_000, NEVER_MS)]
    );
}

#[test]
fn recovery_lasts_until_earlier_inputs_are_answered_and_waits_are_short() {
    let outages = [build_outage(1_000 * MS, 2_000 * MS, 2_100 * MS)];
    let slots = build_slots(&[
        (0, 900),
        (1_500, 1_000),
        (2_400, 1_100),
        (3_400, 900),
        (3_600, 5_000),
    ]);
    let recoveries = measure_recoveries(&outages, &slots);
    assert_eq!(recoveries[0].duration_us, Some(1_500 * MS));
    assert!(recoveries[0].is_complete);
}

#[test]
fn interrupted_recovery_is_a_lower_bound() {
    let outages = [
        build_outage(0, 100 * MS, 300 * MS),
        build_outage(300 * MS, 400 * MS, 450 * MS),
    ];
    let recoveries = measure_recoveries(&outages, &build_slots(&[(50, 550)]));
    let results = recoveries
        .iter()
        .map(|recovery| (recovery.duration_us, recovery.is_complete));
    assert!(results.eq([(Some(200 * MS), false), (Some(200 * MS), true)]));
}
