//! Devices behind radios.

use vumara_simulator::{
    Check, Config, Effect, LinkProfile, MILLISECOND, Radio, Report, SECOND, Simulation,
    run_radio_seed,
};

/// Its gaps, lost calls and new addresses are frequent enough for a short run.
const UNSTEADY: LinkProfile = LinkProfile {
    rate_bit_s: 10_000_000,
    gap_period_s: 3,
    lost_call_ms: 4_000,
    lost_call_period_s: 11,
    address_period_s: 7,
    ..LinkProfile::FRMCS
};

fn run_cluster(link: LinkProfile, deadline_ms: u64) -> Report {
    let mut config = Config {
        device_link: Some(link),
        deadline_us: deadline_ms * MILLISECOND,
        ..Config::default()
    };
    config.settings.min_tick_interval_us = 16 * MILLISECOND;
    let mut simulation = Simulation::new(config);
    simulation.run_for(15 * SECOND);
    simulation.restart_client(0);
    simulation.run_for(15 * SECOND);
    simulation.finish()
}

#[test]
fn waits_in_a_cluster_follow_the_rate_of_the_cell() {
    let [fast, slow] = [10_000_000, 100_000].map(|rate_bit_s| {
        let link = LinkProfile {
            rate_bit_s,
            loss_percent: 0.0,
            gap_period_s: 0,
            ..LinkProfile::FRMCS
        };
        run_cluster(link, 1_000)
    });
    assert_eq!(fast.violations, []);
    assert!(fast.max_wait_us >= 2 * 120 * MILLISECOND, "{fast:?}");
    assert!(slow.has_violation(Check::Deadline), "{slow:?}");
}

#[test]
fn lost_calls_do_not_count_and_cause_no_wrong_answer() {
    let report = run_cluster(UNSTEADY, 3_900);
    // The final check has no allowance for a lost call.
    assert!(
        report
            .violations
            .iter()
            .all(|it| it.check == Check::CatchUp),
        "{report:?}"
    );
    assert!(report.get_effect_count(Effect::TrainMovement) > 0);
    assert_eq!(report, run_cluster(UNSTEADY, 3_900));
}

#[test]
fn trains_cross_borders_on_unsteady_radios() {
    let radio = Radio {
        link: UNSTEADY,
        request_period_us: 500 * MILLISECOND,
        deadline_us: 8 * SECOND,
    };
    let reports = [0, 1].map(|seed| run_radio_seed(seed, radio));
    reports
        .iter()
        .for_each(|report| assert_eq!(report.violations, []));
    assert!(
        reports
            .iter()
            .any(|it| it.get_effect_count(Effect::BorderCrossing) > 0)
    );
}

#[test]
#[should_panic(expected = "check: Deadline")]
fn trains_on_gsm_r_are_answered_within_15_s() {
    let radio = Radio {
        link: LinkProfile::GSM_R,
        request_period_us: 2 * SECOND,
        deadline_us: 15 * SECOND,
    };
    assert_eq!(run_radio_seed(0, radio).violations, []);
}
