//! The tick interval follows the load, and delays nothing that takes a fixed number of ticks.

use crate::support::*;
use vumara_adversary::peer::{HeartbeatLies, PeerFault, Strategy};
use vumara_consensus::Phase;
use vumara_consensus::timing::PERIOD_TICKS;
use vumara_protocol::ReplicaMask;
use vumara_simulator::{CLIENT_COUNT, Config, Fault, FaultId, MILLISECOND, Profile};

fn start_cluster(profile: Profile, reports_busy_time: bool) -> Cluster {
    let mut cluster = Cluster::start(Config {
        spare_block_count: 64_000,
        reports_busy_time,
        ..profile.create_config(0, to_mask(&[X, Y]))
    });
    cluster.run_for_ms(1_000);
    cluster
}

/// Disconnects all devices, and waits for the idle interval.
fn wait_until_idle(cluster: &mut Cluster) -> [FaultId; CLIENT_COUNT] {
    let faults = std::array::from_fn(|client_index| {
        (cluster.simulation).begin_fault(Fault::DeviceIsolation {
            client_index,
            replicas: ReplicaMask::ALL,
        })
    });
    cluster.wait_until(|cluster| cluster.get_status(A).tick_interval_us > 31_000);
    faults
}

fn reconnect_and_finish(mut cluster: Cluster, faults: [FaultId; CLIENT_COUNT]) {
    (faults.into_iter()).for_each(|fault| cluster.simulation.end_fault(fault));
    cluster.finish();
}

fn count_exclusions(cluster: &Cluster) -> u64 {
    let peers = cluster.get_status(A).peers;
    (CORRECT
        .iter()
        .map(|id| peers[id.index()].excluded_set_count))
    .sum()
}

#[test]
fn burst_after_an_idle_period_keeps_the_bound_beside_2_liars() {
    let strategy = Strategy {
        heartbeats: HeartbeatLies {
            tick_interval_us: Some(u32::MAX),
            ..HeartbeatLies::NONE
        },
        ..Strategy::LATE_ECHO
    };
    // The measurement omits the last hop to the device.
    for (profile, limit_ms) in [(Profile::OneSite, 75), (Profile::FourSites, 145)] {
        let mut cluster = start_cluster(profile, true);
        let excluded_count = count_exclusions(&cluster);
        let faults = wait_until_idle(&mut cluster);
        cluster.begin_attack(&[X, Y], PeerFault::Adaptive(strategy));
        cluster.run_for_ms(300);
        (cluster.simulation).begin_fault(Fault::Load {
            reports_per_s: 32_000,
        });
        let waits_ms = (0..1_000).map(|_| {
            cluster.run_for_ms(1);
            cluster.simulation.measure_load_wait() / MILLISECOND
        });
        let wait_ms = waits_ms.max().unwrap();
        println!("wait_ms={wait_ms} limit_ms={limit_ms}");
        assert!(wait_ms <= limit_ms);
        let interval_us = cluster.get_status(A).tick_interval_us;
        assert!(interval_us <= 16_000, "interval_us={interval_us}");
        assert_eq!(count_exclusions(&cluster), excluded_count);
        reconnect_and_finish(cluster, faults);
    }
}

#[test]
fn distance_lengthens_the_ticks_only_on_slow_machines() {
    for (processor_percent, expected_ms) in [(100, 8), (600, 16)] {
        let mut cluster = Cluster::start(Config {
            processor_percent,
            reports_busy_time: true,
            ..create_site_config(20, &[])
        });
        cluster.run_for_ms(3_000);
        let interval_us = cluster.get_status(A).tick_interval_us;
        assert!(
            interval_us.abs_diff(expected_ms * MILLISECOND) < 500,
            "interval_us={interval_us}"
        );
        cluster.finish();
    }
}

/// A slow one of the others is then needed.
#[test]
fn crash_of_2_replicas_does_not_shorten_the_ticks() {
    let mut cluster = start_cluster(Profile::FourSites, false);
    cluster.run_for_ms(1_000);
    cluster.stop_replicas(&[X, Y]);
    let first_tick = cluster.get_status(A).tick;
    cluster.run_for_ms(1_000);
    let tick_count = cluster.get_status(A).tick - first_tick;
    assert!(tick_count <= 1_000 / 15, "tick_count={tick_count}");
    cluster.finish();
}

#[test]
fn replica_rejoins_an_idle_cluster_at_the_minimum_interval() {
    let mut cluster = start_cluster(Profile::OneSite, true);
    let faults = wait_until_idle(&mut cluster);
    cluster.restart_replicas(&[C]);
    cluster.run_for_ms(1);
    let duration_ms = cluster.wait_for_phase(C, Phase::Voting) / MILLISECOND;
    println!("duration_ms={duration_ms}");
    assert!(duration_ms <= 250, "duration_ms={duration_ms}");
    reconnect_and_finish(cluster, faults);
}

#[test]
fn idle_cluster_has_a_batch_every_128_ms() {
    let mut cluster = start_cluster(Profile::OneSite, true);
    let faults = wait_until_idle(&mut cluster);
    let first = cluster.get_status(A);
    cluster.wait_until(|cluster| cluster.get_status(A).tick >= first.tick + PERIOD_TICKS);
    assert_eq!(cluster.get_status(A).final_height - first.final_height, 16);
    reconnect_and_finish(cluster, faults);
}
