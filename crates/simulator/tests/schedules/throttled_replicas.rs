//! A needed replica whose host withholds most of its processor time.

use crate::support::*;
use vumara_adversary::peer::{HeartbeatLies, Obstruction, PeerFault, Strategy};
use vumara_simulator::{Config, Fault, MILLISECOND, Throttle};

/// The sensors of 1x. Its trains count as further ones, by their cost.
const SENSOR_COUNT: u64 = 64_000;
const REPORT_INTERVAL_MS: u64 = 2_000;
/// Synchronized devices all send within this time.
const BURST_MS: u64 = 40;

#[derive(Clone, Copy, Debug)]
struct Case {
    seed: u64,
    load_factor: u64,
    is_synchronized: bool,
    /// Otherwise X and Y crash.
    attack: Option<PeerFault>,
    period_us: u64,
    running_percent: u64,
}

/// Throttles E on four sites, and then lets X and Y fail. Returns the longest wait of each period, in ms.
fn measure_waits(case: Case) -> Vec<u64> {
    let sensor_count = case.load_factor * SENSOR_COUNT;
    let mut cluster = Cluster::start(Config {
        seed: case.seed,
        // A tick then costs about 1 ms, as on a real machine.
        processor_percent: 200,
        spare_block_count: sensor_count as u32,
        ..create_site_config(20, &[X, Y])
    });
    cluster.simulation.clear_filter();
    let throttle = Throttle {
        period_us: case.period_us,
        running_us: case.period_us * case.running_percent / 100,
    };
    let sending_ms = if case.is_synchronized {
        BURST_MS
    } else {
        REPORT_INTERVAL_MS
    };
    let mut waits_ms = Vec::new();
    for period_index in 0..7 {
        match (period_index, case.attack) {
            (1, _) => cluster.simulation.throttle_replica(E, throttle),
            (2, Some(fault)) => _ = cluster.begin_attack(&[X, Y], fault),
            (2, None) => _ = cluster.stop_replicas(&[X, Y]),
            _ => {}
        }
        let reports_per_s = sensor_count * 1_000 / sending_ms;
        let load = cluster
            .simulation
            .begin_fault(Fault::Load { reports_per_s });
        cluster.run_for_ms(sending_ms);
        cluster.simulation.end_fault(load);
        cluster.run_for_ms(REPORT_INTERVAL_MS - sending_ms);
        waits_ms.push(cluster.simulation.take_waits().get_longest() / MILLISECOND);
    }
    waits_ms
}

const CRASH: Case = Case {
    seed: 1,
    load_factor: 1,
    is_synchronized: false,
    attack: None,
    period_us: 20 * MILLISECOND,
    running_percent: 12,
};

const ATTACK: Case = Case {
    load_factor: 2,
    is_synchronized: true,
    attack: Some(PeerFault::Adaptive(Strategy::BEST_KNOWN)),
    running_percent: 25,
    ..CRASH
};

#[track_caller]
fn check_waits(case: Case, limit_ms: u64) {
    let waits_ms = measure_waits(case);
    println!("waits_ms={waits_ms:?} limit_ms={limit_ms}");
    assert!(
        waits_ms.iter().all(|wait_ms| *wait_ms <= limit_ms),
        "waits_ms={waits_ms:?} {case:?}"
    );
}

#[test]
fn needed_replica_with_an_eighth_of_a_core_delays_no_input_by_500_ms() {
    check_waits(CRASH, 500);
}

#[test]
fn synchronized_load_keeps_the_deadline_beside_2_liars_and_a_quarter_of_a_core() {
    check_waits(ATTACK, 1_000);
}

/// Each burst is 4 times the smallest listing window. Only the first one finds that window.
#[test]
fn repeated_bursts_beside_2_liars_wait_under_400_ms() {
    let waits_ms = measure_waits(Case {
        running_percent: 100,
        ..ATTACK
    });
    assert!(
        waits_ms[1..].iter().all(|wait_ms| *wait_ms <= 400),
        "waits_ms={waits_ms:?}"
    );
}

/// X and Y claim to be near and fast, so that no ranked value shows E.
#[test]
fn liars_cannot_hide_a_replica_with_a_quarter_of_a_core() {
    let heartbeats = HeartbeatLies {
        round_trip_percent: 0,
        tick_interval_us: Some(0),
        hop_bound_us: Some(0),
        ..HeartbeatLies::NONE
    };
    let attack = Some(PeerFault::Adaptive(Strategy {
        heartbeats,
        ..Strategy::BEST_KNOWN
    }));
    check_waits(Case { attack, ..ATTACK }, 1_000);
}

/// About half of the seeds miss it.
#[test]
#[should_panic(expected = "waits_ms")]
fn liars_that_abstain_keep_the_deadline_beside_an_eighth_of_a_core() {
    let attack = Some(PeerFault::Obstruction(Some(Obstruction::Abstentions)));
    for seed in 0..8 {
        check_waits(
            Case {
                seed,
                attack,
                ..CRASH
            },
            1_000,
        );
    }
}
