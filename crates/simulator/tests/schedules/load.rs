//! National loads on links with loss and limited bandwidth.

use crate::support::*;
use vumara_authority::{Command, RestrictionId};
use vumara_simulator::{Config, Fault, MILLISECOND, SECOND, Topology, Waits};

/// A railway of 4,000 trains and 60,000 sensors.
const NATIONAL_REPORTS_PER_S: u64 = 32_000;

/// Each sensor reports every 2 s at `reports_per_s`, as far as one line has room for them.
fn create_national_config(reports_per_s: u64) -> Config {
    Config {
        topology: Topology::NATIONAL,
        spare_block_count: (2 * reports_per_s as u32).min(390_000),
        ..create_site_config(0, &[])
    }
}

#[test]
fn tenfold_load_keeps_the_deadline_while_a_site_fails_and_returns() {
    let reports_per_s = 10 * NATIONAL_REPORTS_PER_S;
    let mut cluster = Cluster::start(create_national_config(reports_per_s));
    cluster
        .simulation
        .begin_fault(Fault::Load { reports_per_s });
    cluster.run_for_ms(1_500);
    let pause = (cluster.simulation).begin_fault(Fault::Pause {
        replicas: to_mask(&[A, B]),
    });
    cluster.run_for_ms(3_000);
    cluster.simulation.end_fault(pause);
    cluster.run_for_ms(3_000);
    cluster.finish_within(1_000);
}

/// Runs `reports_per_s` for 6 s, which is far above the capacity, and then a tenth of it for
/// `recovery_ms` and 1 s more. Only the waits that end in that second are left to take.
#[track_caller]
fn run_overload(config: Config, reports_per_s: u64, recovery_ms: u64) -> Cluster {
    overload_cluster(
        Cluster::start(Config {
            is_overloaded: true,
            ..config
        }),
        reports_per_s,
        recovery_ms,
    )
}

#[track_caller]
fn measure_overload(cluster: &mut Cluster, reports_per_s: u64, recovery_ms: u64) -> Waits {
    cluster
        .simulation
        .begin_fault(Fault::Load { reports_per_s });
    cluster.run_for_ms(6_000);
    let is_overloaded = cluster.get_status(A).is_overloaded;
    assert!(is_overloaded, "{:?}", cluster.simulation.take_waits());
    (cluster.simulation).begin_fault(Fault::Load {
        reports_per_s: reports_per_s / 10,
    });
    cluster.run_for_ms(recovery_ms);
    let waits = cluster.simulation.take_waits();
    println!("{waits:?}");
    assert!(
        waits.report_us > 1_500 * MILLISECOND,
        "the load is no overload: {waits:?}"
    );
    waits
}

#[track_caller]
fn overload_cluster(mut cluster: Cluster, reports_per_s: u64, recovery_ms: u64) -> Cluster {
    let waits = measure_overload(&mut cluster, reports_per_s, recovery_ms);
    assert!(
        waits.request_us < SECOND,
        "the deadline is missed during the overload: {waits:?}"
    );
    cluster.run_for_ms(1_000);
    cluster
}

#[test]
fn requests_keep_the_deadline_while_the_processors_are_overloaded() {
    let config = create_national_config(100_000);
    run_overload(
        Config {
            processor_percent: 1_200,
            ..config
        },
        300_000,
        3_000,
    )
    .finish_within(1_000);
}

#[test]
fn requests_keep_the_deadline_while_sensors_that_ignore_receipts_overload_the_processors() {
    let config = Config {
        processor_percent: 1_200,
        load_resend_timeout_us: Some(250 * MILLISECOND),
        ..create_national_config(100_000)
    };
    run_overload(config, 300_000, 3_000).finish_within(1_000);
}

/// The sensors ignore receipts, so the replicas alone must shed the excess.
fn create_slow_link_config(reports_per_s: u64) -> Config {
    let mut config = create_national_config(reports_per_s);
    config.topology.bytes_per_s = Some(1_500_000);
    config.load_resend_timeout_us = Some(250 * MILLISECOND);
    config
}

#[test]
fn requests_keep_the_deadline_while_the_links_are_overloaded() {
    // A wait over 1 s that starts 3 s after the overload ends after 4 s.
    run_overload(create_slow_link_config(60_000), 600_000, 3_000 + 1_000).finish_within(1_000);
}

/// The later load is 60,000 reports a second.
#[test]
fn reports_keep_the_deadline_3_s_after_600_000_a_second_have_overloaded_the_links() {
    check_seeds(0..4, |seed| {
        let config = Config {
            seed,
            ..create_slow_link_config(100_000)
        };
        run_overload(config, 600_000, 3_000).finish_within(1_000);
    });
}

/// The later load is just under that of a national railway. See `journal/bugs/bug-link-overload-misses-deadline.md`.
fn check_recovery_of_slow_links(seed: u64) {
    let config = Config {
        seed,
        ..create_slow_link_config(100_000)
    };
    let waits = run_overload(config, 300_000, 3_000).simulation.take_waits();
    assert!(
        waits.get_longest() <= SECOND,
        "the deadline is missed after the overload: {waits:?}"
    );
}

#[test]
fn reports_keep_the_deadline_3_s_after_an_overload_of_the_links() {
    check_seeds(0..8, check_recovery_of_slow_links);
}

#[test]
fn seeds_8_to_23_keep_the_deadline_3_s_after_an_overload_of_the_links() {
    check_seeds(8..24, check_recovery_of_slow_links);
}

#[test]
fn seeds_24_to_39_keep_the_deadline_3_s_after_an_overload_of_the_links() {
    check_seeds(24..40, check_recovery_of_slow_links);
}

fn start_with_lifts_without_serials(seed: u64) -> Cluster {
    let mut cluster = Cluster::start(Config {
        seed,
        is_overloaded: true,
        ..create_slow_link_config(100_000)
    });
    cluster.simulation = cluster.simulation.omit_serials();
    cluster
}

/// Version 0.5.0 kept it in these seeds.
#[test]
#[should_panic(expected = "the deadline is missed during the overload")]
fn lifts_without_a_serial_from_a_near_console_keep_the_deadline_in_an_overload_of_the_links() {
    for seed in 0..12 {
        let cluster = start_with_lifts_without_serials(seed);
        overload_cluster(cluster, 300_000, 3_000).finish_within(1_000);
    }
}

#[test]
fn one_of_12_seeds_delays_near_lifts_by_up_to_1_200_ms_in_an_overload_of_the_links() {
    let mut late_seeds = Vec::new();
    for seed in 0..12 {
        let mut cluster = start_with_lifts_without_serials(seed);
        let wait_us = measure_overload(&mut cluster, 300_000, 3_000).request_us;
        assert!(
            wait_us <= 1_200 * MILLISECOND,
            "seed={seed} wait_us={wait_us}"
        );
        if wait_us < SECOND {
            cluster.run_for_ms(1_000);
            cluster.finish_within(1_000);
        } else {
            late_seeds.push(seed);
        }
    }
    assert!(late_seeds.len() <= 1, "late_seeds={late_seeds:?}");
}

/// Such a lift waits for a probe, so it takes two round trips. Next to the replicas, they take under
/// 1 s in most seeds, so this console is 150 ms away.
#[test]
#[should_panic(expected = "the deadline is missed during the overload")]
fn lifts_without_a_serial_keep_the_deadline_in_an_overload_of_the_links() {
    for seed in 1..12 {
        let mut cluster = Cluster::start_scripted(Config {
            seed,
            device_delay_us: 75 * MILLISECOND,
            is_overloaded: true,
            ..create_slow_link_config(100_000)
        });
        let id = RestrictionId(0);
        (0..30).for_each(|_| cluster.simulation.send_command(Command::Lift { id }));
        overload_cluster(cluster, 600_000, 0);
    }
}

/// Runs single-core replicas just under their capacity, except for `peak_ms` at `peak_factor` times that.
fn check_recovery_near_capacity(
    seed: u64,
    peak_factor: u64,
    peak_ms: u64,
    load_resend_timeout_us: Option<u64>,
) {
    const REPORTS_PER_S: u64 = 94_000;
    let mut cluster = Cluster::start(Config {
        seed,
        processor_percent: 800,
        has_single_core: true,
        is_overloaded: true,
        spare_block_count: 2 * REPORTS_PER_S as u32,
        load_resend_timeout_us,
        ..create_site_config(20, &[])
    });
    let mut measure_wait = |factor: u64, duration_ms| {
        let reports_per_s = factor * REPORTS_PER_S;
        (cluster.simulation).begin_fault(Fault::Load { reports_per_s });
        cluster.run_for_ms(duration_ms);
        cluster.simulation.take_waits().get_longest()
    };
    let wait_us = measure_wait(1, 4_000);
    assert!(wait_us <= SECOND, "before the peak, wait_us={wait_us}");
    measure_wait(peak_factor, peak_ms);
    // A wait over 1 s that starts 3 s after the overload ends after 4 s.
    let [_, wait_us, later_wait_us] = [(); 3].map(|()| measure_wait(1, 4_000));
    assert!(
        later_wait_us <= SECOND,
        "the overload persists for over 8 s: later_wait_us={later_wait_us}"
    );
    assert!(
        wait_us <= SECOND,
        "the overload persists for over 4 s: wait_us={wait_us}"
    );
}

/// See `journal/bugs/bug-overload-persists-near-capacity.md`.
#[test]
fn load_near_the_capacity_keeps_the_deadline_after_an_overload() {
    for seed in 0..6 {
        check_recovery_near_capacity(seed, 2, 4_000, None);
    }
}

/// Ticks of over 1 s end the saturation, and the sensors must stay throttled.
#[test]
fn load_keeps_the_deadline_after_an_overload_of_30_s() {
    for seed in [4, 5, 6, 8] {
        check_recovery_near_capacity(seed, 3, 30_000, None);
    }
}

/// Its resends take the spare processor time.
#[test]
fn load_that_ignores_receipts_keeps_the_deadline_after_an_overload() {
    check_recovery_near_capacity(0, 2, 4_000, Some(500 * MILLISECOND));
}

#[test]
fn load_near_the_capacity_keeps_the_deadline_without_an_overload() {
    check_recovery_near_capacity(0, 1, 4_000, None);
}

/// Until C has executed the proposal, it does not know the keys of ticks that are 2,048 later.
#[test]
fn national_load_keeps_the_deadline_when_a_key_is_proposed_to_a_slow_quorum_of_five() {
    let mut cluster = Cluster::start(Config {
        spare_block_count: 2 * NATIONAL_REPORTS_PER_S as u32,
        ..create_config_with_checkpoints(8_000)
    });
    let reports_per_s = NATIONAL_REPORTS_PER_S;
    (cluster.simulation).begin_fault(Fault::Load { reports_per_s });
    cluster.slow_down_execution(C, 20);
    cluster.run_for_ms(1_000);
    cluster.stop_replicas(&[X, Y]);
    cluster.simulation.start_key_change(Y);
    cluster.run_for_ms(8_000);
    let waits = cluster.simulation.take_waits();
    assert!(
        waits.get_longest() <= SECOND,
        "the deadline is missed: {waits:?}"
    );
}

/// Every disk allows 50 operations a second, and after the first crash all that remain are needed.
#[test]
fn national_load_on_limited_disks_keeps_the_deadline_across_restarts() {
    let reports_per_s = NATIONAL_REPORTS_PER_S;
    let mut cluster = Cluster::start(create_national_config(reports_per_s));
    let (replicas, operations_per_s) = (to_mask(&ALL), 50);
    cluster.simulation.begin_fault(Fault::LimitedDisk {
        replicas,
        operations_per_s,
    });
    (cluster.simulation).begin_fault(Fault::Load { reports_per_s });
    for pair in [[X, Y], [A, B]] {
        cluster.run_for_ms(1_000);
        let crash = cluster.stop_replicas(&pair);
        cluster.run_for_ms(3_000);
        cluster.simulation.end_fault(crash);
    }
    cluster.run_for_ms(2_000);
    cluster.finish_within(1_000);
}
