//! Loads far below the capacity, while distance, a stalling machine or liars make every tick long.

use crate::support::*;
use vumara_adversary::peer::{PeerFault, Strategy};
use vumara_simulator::{Config, Fault, MILLISECOND, Throttle};

/// Starts twice the national load on radios. Its requests count as further reports, by their cost.
fn start_load(config: Config) -> Cluster {
    let mut cluster = Cluster::start_scripted(Config {
        device_delay_us: 50 * MILLISECOND,
        processor_percent: 200,
        spare_block_count: 128_000,
        load_priority_percent: 25,
        ..config
    });
    let reports_per_s = 100_000;
    (cluster.simulation).begin_fault(Fault::Load { reports_per_s });
    cluster.run_for_ms(2_000);
    cluster
}

/// Only D is `round_trip_ms` away from the others.
fn create_distant_config(round_trip_ms: u64) -> Config {
    let mut config = create_site_config(round_trip_ms, &[X, Y]);
    config.topology.sites = [0, 0, 0, 1, 0, 0, 0];
    config
}

/// E runs for 100 of every 200 ms.
fn stall_replica(cluster: &mut Cluster) {
    let throttle = Throttle {
        period_us: 200 * MILLISECOND,
        running_us: 100 * MILLISECOND,
    };
    cluster.simulation.throttle_replica(E, throttle);
    cluster.run_for_ms(1_000);
}

#[track_caller]
fn check_waits(mut cluster: Cluster, limit_ms: u64) {
    cluster.run_for_ms(6_000);
    for replica in CORRECT {
        let status = cluster.get_status(replica);
        assert_eq!((status.is_overloaded, status.shed_input_count), (false, 0));
    }
    cluster.finish_within(limit_ms);
}

#[test]
fn reports_keep_the_deadline_while_a_distant_and_a_stalling_replica_are_needed() {
    let mut cluster = start_load(create_distant_config(150));
    stall_replica(&mut cluster);
    cluster.stop_replicas(&[X, Y]);
    check_waits(cluster, 1_000);
}

/// Every tick takes about 700 ms, which must not make the owners list their inputs again.
#[test]
fn reports_keep_the_deadline_beside_2_liars_on_distant_sites() {
    let mut cluster = start_load(create_site_config(200, &[X, Y]));
    cluster.begin_attack(&[X, Y], PeerFault::Adaptive(Strategy::BEST_KNOWN));
    check_waits(cluster, 1_000);
}
