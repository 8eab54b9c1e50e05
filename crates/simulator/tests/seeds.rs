//! The fixed quick subset of the seeds.

use vumara_simulator::{
    AREA_UPGRADE_SEED_OFFSET, Check, EXHAUSTION_SEED_OFFSET, Effect, FIRST_AREA_SEED,
    FIRST_CHANGE_SEED, FIRST_DISTANT_SEED, FIRST_SWITCH_SEED, FIRST_UNEQUAL_SEED,
    FIRST_UPGRADE_SEED, MILLISECOND, MIN_FAULTY_TICK_COUNT, Report, interleave_seeds, run_campaign,
    run_seed, run_seed_variant,
};

const CHANGE_EFFECTS: [Effect; 4] = [
    Effect::LayoutChange,
    Effect::MovementOnAddedBlock,
    Effect::KeyChange,
    Effect::FetchedLink,
];

const UPGRADE_EFFECTS: [Effect; 5] = [
    Effect::Upgrade,
    Effect::UpgradeWithoutState,
    Effect::InterruptedUpgrade,
    Effect::MissingProgram,
    Effect::FalseUpgradeStatements,
];

const AREA_EFFECTS: [Effect; 6] = [
    Effect::BorderCrossing,
    Effect::DeadArea,
    Effect::RestoredStop,
    Effect::Recovery,
    Effect::AdoptedEpoch,
    Effect::MovementInEndedEpoch,
];

const SWITCH_EFFECTS: [Effect; 8] = [
    Effect::SwitchMovement,
    Effect::JammedSwitch,
    Effect::LostDetection,
    Effect::ManualMovement,
    Effect::ControllerRestart,
    Effect::MovementOverSwitch,
    Effect::MovementOverClamp,
    Effect::ControlStart,
];

#[test]
fn interleaved_ranges_advance_together() {
    let seeds = Vec::from_iter(interleave_seeds(vec![0..4, 7..7, 10..12]));
    assert_eq!(seeds, [10, 0, 1, 11, 2, 3]);
}

#[test]
fn quick_subset_with_switches_passes() {
    let ranges = [
        (0, 10),
        (FIRST_CHANGE_SEED, 3),
        (FIRST_UPGRADE_SEED, 1),
        (FIRST_AREA_SEED, 2),
    ]
    .map(|(offset, count)| FIRST_SWITCH_SEED + offset..FIRST_SWITCH_SEED + offset + count);
    let summary = run_campaign(interleave_seeds(ranges.into()), 2, |_, _| {});
    assert_eq!(summary.failed_seeds, [0u64; 0]);
    let uncovered = summary.list_uncovered_effects();
    assert!(
        !SWITCH_EFFECTS.iter().any(|it| uncovered.contains(it)),
        "uncovered={uncovered:?}"
    );
}

#[test]
fn quick_subset_with_areas_passes() {
    // One seed in 12 moves a train in an ended epoch.
    let seeds = (0..6)
        .chain([13, 19, 21])
        .map(|offset| FIRST_AREA_SEED + offset);
    let summary = run_campaign(seeds, 2, |_, _| {});
    assert_eq!(summary.failed_seeds, [0u64; 0]);
    let uncovered = summary.list_uncovered_effects();
    assert!(!AREA_EFFECTS.iter().any(|it| uncovered.contains(it)));
}

/// An upgrade before a recovery, during a stop, and after a recovery.
#[test]
fn quick_subset_with_upgrades_of_an_area_passes() {
    let seeds = (1..4).map(|offset| FIRST_AREA_SEED + AREA_UPGRADE_SEED_OFFSET + offset);
    let summary = run_campaign(seeds, 2, |_, _| {});
    assert_eq!(summary.failed_seeds, [0u64; 0]);
    let uncovered = summary.list_uncovered_effects();
    assert!(!uncovered.contains(&Effect::Upgrade) && !uncovered.contains(&Effect::AdoptedEpoch));
}

#[test]
fn quick_subset_with_upgrades_passes() {
    let summary = run_campaign(FIRST_UPGRADE_SEED..FIRST_UPGRADE_SEED + 4, 2, |_, _| {});
    assert_eq!(summary.failed_seeds, [0u64; 0]);
    let uncovered = summary.list_uncovered_effects();
    assert!(!UPGRADE_EFFECTS[..3].iter().any(|it| uncovered.contains(it)));
}

/// In the seed at offset 14, the logs reach their limit.
#[test]
fn quick_subset_with_exhaustion_passes() {
    let seeds = EXHAUSTION_SEED_OFFSET..EXHAUSTION_SEED_OFFSET + 16;
    let summary = run_campaign(seeds, 2, |_, _| {});
    assert_eq!(summary.failed_seeds, [0u64; 0]);
}

/// Lists 16 seeds with one cluster, and one of each other range.
fn list_quick_seeds(first_seed: u64) -> impl Iterator<Item = u64> + Send {
    let offsets = [
        FIRST_CHANGE_SEED,
        FIRST_UPGRADE_SEED,
        FIRST_AREA_SEED,
        FIRST_SWITCH_SEED,
    ];
    (0..16)
        .chain(offsets)
        .map(move |offset| first_seed + offset)
}

#[test]
fn quick_subsets_with_unequal_replicas_and_distant_sites_fail_no_check_but_the_deadline() {
    let seeds = list_quick_seeds(FIRST_UNEQUAL_SEED).chain(list_quick_seeds(FIRST_DISTANT_SEED));
    let summary = run_campaign(seeds, 2, |_, _| {});
    // A miss ends the faults of its seed, so many misses would leave the other checks idle.
    assert!(summary.failed_seeds.len() <= 2, "{summary}");
    for seed in summary.failed_seeds {
        let report = run_seed(seed);
        assert_only_deadline_is_violated(&report);
        let wait_us = report.max_counted_wait_us;
        assert!(
            wait_us <= 1_500 * MILLISECOND,
            "seed={seed} wait_us={wait_us}"
        );
    }
}

/// Its message differs from that of a missed deadline, so no expected failure accepts another violation.
fn assert_only_deadline_is_violated(report: &Report) {
    for violation in &report.violations {
        assert!(
            violation.check == Check::Deadline,
            "seed={} {violation}",
            report.seed
        );
    }
}

fn check_first_seeds(first_seed: u64) {
    for seed in list_quick_seeds(first_seed).chain(first_seed + 16..first_seed + 100) {
        let report = run_seed(seed);
        assert_only_deadline_is_violated(&report);
        assert_eq!(report.violations, [], "seed={seed}");
    }
}

#[test]
#[should_panic(expected = "check: Deadline")]
fn first_seeds_with_unequal_replicas_keep_the_deadline() {
    check_first_seeds(FIRST_UNEQUAL_SEED);
}

#[test]
#[should_panic(expected = "check: Deadline")]
fn first_seeds_with_distant_sites_keep_the_deadline() {
    check_first_seeds(FIRST_DISTANT_SEED);
}

#[test]
fn quick_subset_with_changes_passes() {
    let summary = run_campaign(FIRST_CHANGE_SEED..FIRST_CHANGE_SEED + 10, 2, |_, _| {});
    assert_eq!(summary.failed_seeds, [0u64; 0]);
    let uncovered = summary.list_uncovered_effects();
    assert!(!CHANGE_EFFECTS[..3].iter().any(|it| uncovered.contains(it)));
}

#[test]
fn quick_subset_passes_and_covers_every_other_effect() {
    let summary = run_campaign(0..200, 4, |report, _| {
        for violation in &report.violations {
            eprintln!("seed={}: {violation}", report.seed);
        }
    });
    assert_eq!(summary.failed_seeds, [0u64; 0]);
    let expected = [
        &CHANGE_EFFECTS[..],
        &UPGRADE_EFFECTS,
        &AREA_EFFECTS,
        &SWITCH_EFFECTS,
    ]
    .concat();
    assert_eq!(summary.list_uncovered_effects(), expected);
    assert!(summary.min_faulty_tick_count >= Some(MIN_FAULTY_TICK_COUNT));
}

#[test]
fn equal_seeds_give_equal_traces() {
    for seed in (0..8).chain([FIRST_AREA_SEED + 1, FIRST_SWITCH_SEED]) {
        assert_eq!(run_seed(seed), run_seed(seed), "seed={seed}");
    }
    assert_ne!(run_seed(0).trace_hash, run_seed(1).trace_hash);
}

/// Two opens of one sensor matched in one tick, and one waited for the end of the period.
#[test]
fn seed_with_a_displaced_open_keeps_the_deadline() {
    assert_eq!(run_seed(1_034_001_323).violations, []);
}

/// Restarts delayed a step by 1,146 batches, so a release and a later report had one logical time.
#[test]
fn seed_whose_batches_share_a_logical_time_has_a_valid_history() {
    assert_eq!(run_seed(1_036_000_676).violations, []);
}

/// A restarted replica had logged the batch of the certificate that it needed, and asked only for later ones.
#[test]
fn seeds_whose_logged_batches_are_ahead_of_the_applied_tick_catch_up() {
    for seed in [35_001_224, 35_002_151, 35_005_335, 1_035_005_298] {
        assert_eq!(run_seed(seed).violations, [], "seed={seed}");
    }
}

/// A sensor missed the answer to its failed open, which is ordered only once per period.
#[test]
fn seed_with_a_lost_answer_to_a_failed_open_keeps_the_deadline() {
    assert_eq!(run_seed(36_006_255).violations, []);
}

/// Slow execution on all replicas left a batch for each tick of 4 s.
#[test]
fn seed_with_a_backlog_of_small_batches_keeps_the_deadline() {
    assert_eq!(run_seed(36_008_159).violations, []);
}

/// Liars raised the hop bound during a partition, and one exclusion kept it doubled afterwards.
#[test]
fn seed_with_an_exclusion_under_a_raised_hop_bound_keeps_the_deadline() {
    assert_eq!(run_seed(36_002_922).violations, []);
}

/// A change retired a block whose switch had begun to move, and its successor's controller proved the old position.
#[test]
fn seed_with_a_moving_switch_in_a_retired_block_permits_no_train() {
    assert_eq!(run_seed(6_100_000_153).violations, []);
}

/// A restarted train has sent an area no request, so it never checks whether that has a newer epoch.
/// This seed no longer reaches that bug. `client/tests/epochs.rs` has its expected failure.
#[test]
fn seed_with_a_restart_in_a_cut_off_epoch_strands_no_block() {
    assert_eq!(run_seed(9_200_000_019).violations, []);
}

/// In 0.4.0, a sensor was asked for 4 observations after 3 notifications. The cause is not traced.
#[test]
fn seed_with_slow_execution_requests_one_observation_per_notification() {
    assert_eq!(run_seed(5_200_002_780).violations, []);
}

/// The block that a train kept for a stop was not at the border, so naming it again left a gap.
#[test]
fn seed_with_a_kept_block_of_a_stop_extends_after_the_lift() {
    assert_eq!(run_seed(4_200_000_110).violations, []);
}

/// The schedule paused one of the 3 replicas that a dispatcher reached, because it heeded only the newest isolation.
#[test]
fn seed_with_two_isolated_clients_confirms_its_upgrade() {
    assert_eq!(run_seed(8_200_000_074).violations, []);
}

/// A restarted train's open skipped sessions, and the checker overlooked the withholding of the lost opens.
#[test]
fn seed_with_a_deferral_after_unanswered_opens_has_a_valid_history() {
    assert_eq!(run_seed(5_000_020_768).violations, []);
}

/// A proposal expired early just after a pause of 4 replicas, of which the checker was not told.
#[test]
fn seed_with_a_proposal_after_a_stall_has_a_valid_history() {
    assert_eq!(run_seed(6_000_030_162).violations, []);
}

/// Runs the faults of `seed` with other delays, so that no change of timing can hide an open bug.
fn check_variants(seed: u64) {
    check_variant_range(seed, 0..40);
}

fn check_variant_range(seed: u64, variants: std::ops::Range<u64>) {
    for variant in variants {
        let report = run_seed_variant(seed, variant);
        assert_only_deadline_is_violated(&report);
        assert_eq!(report.violations, [], "variant={variant}");
    }
}

/// A report waits behind those of an outage under load, or its sensor still skips it. See `journal/deadline-tail.md`.
#[test]
#[should_panic(expected = "check: Deadline")]
fn seed_30001604_has_no_late_report_after_an_outage() {
    check_variants(30_001_604);
}

#[test]
#[should_panic(expected = "check: Deadline")]
fn seed_2031171061_has_no_late_report_after_an_outage() {
    // Each variant takes a minute, and these two have had the miss.
    check_variant_range(2_031_171_061, 5..7);
}

#[test]
#[should_panic(expected = "check: Deadline")]
fn seed_5000040903_has_no_late_report_after_an_outage() {
    check_variants(5_000_040_903);
}

/// After an outage beside 2 liars, the open ticks end, and then a new session or a command needs 2 orderings.
#[test]
fn seed_920010_has_time_for_two_orderings_after_an_outage() {
    check_variants(920_010);
}

#[test]
#[should_panic(expected = "check: Deadline")]
fn seed_5000100206_has_time_for_two_orderings_after_an_outage() {
    check_variants(5_000_100_206);
}

#[test]
fn seed_40019913_has_time_for_two_orderings_after_an_outage() {
    check_variants(40_019_913);
}

/// A needed replica that is distant or slow returns beside 2 liars.
#[test]
fn seed_10003000652_keeps_the_deadline_beside_unequal_replicas() {
    check_variants(10_003_000_652);
}

#[test]
#[should_panic(expected = "check: Deadline")]
fn seed_10005000014_keeps_the_deadline_beside_unequal_replicas() {
    check_variants(10_005_000_014);
}

#[test]
#[should_panic(expected = "check: Deadline")]
fn seed_10000000316_keeps_the_deadline_beside_unequal_replicas() {
    check_variants(10_000_000_316);
}

#[test]
#[should_panic(expected = "check: Deadline")]
fn seed_10000002059_keeps_the_deadline_beside_unequal_replicas() {
    check_variants(10_000_002_059);
}

/// A restarted train needs 3 orderings: a probe, its open and its request. In 0.5.0, the liars made each take 300 to 420 ms.
#[test]
fn network_seed_9000000011_keeps_the_deadline() {
    assert_eq!(run_seed(9_000_000_011).violations, []);
}

/// A request just misses the last tick before an upgrade, and liars then split the first ones.
#[test]
fn network_seed_4900000014_keeps_the_deadline() {
    check_variant_range(4_900_000_014, 0..8);
}
