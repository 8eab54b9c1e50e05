//! The longest wait under one attack on each timing rule of a tick.

use vumara_adversary::parse_variant;
use vumara_adversary::peer::{PeerFault, Strategy, list_timed_attacks};
use vumara_consensus::Settings;
use vumara_consensus::schedule::Schedule;
use vumara_simulator::{AttackResult, MILLISECOND, Placement, SECOND};

/// Returns the result of each attack, after asserting that none exceeds `limit_ms` or fails a check.
#[track_caller]
fn check_attacks(placement: Placement, limit_ms: u64) -> Vec<(&'static str, AttackResult)> {
    let mut attacks = list_timed_attacks();
    // This one has an expected failure below.
    attacks.retain(|(name, _)| (placement, *name) != (Placement::TwoDistant, "exclusion_bursts"));
    attacks.push(("adaptive", PeerFault::Adaptive(Strategy::BEST_KNOWN)));
    let results = Vec::from_iter(
        (attacks.into_iter()).map(|(name, fault)| (name, placement.run_attack(0, fault))),
    );
    let is_failure =
        |it: &AttackResult| it.wait_us > limit_ms * MILLISECOND || !it.violations.is_empty();
    let failures = Vec::from_iter(results.iter().filter(|(_, result)| is_failure(result)));
    assert!(
        failures.is_empty(),
        "limit_ms={limit_ms} failures={failures:?}"
    );
    results
}

#[test]
fn no_attack_ends_the_fast_phase_on_equal_sites() {
    check_attacks(Placement::EqualSites, 150);
}

#[test]
fn attacks_meet_the_deadline_beside_a_distant_replica() {
    let max_hop = Settings::default().max_hop_ms * MILLISECOND;
    let timeout = Schedule { start: 0, max_hop }.get_second_ballot_timeout();
    for (name, result) in check_attacks(Placement::OneDistant, 1_000) {
        match name {
            // These must reach the end of the schedule, or they would test little.
            "split" | "bursts" | "late_rejection" | "forged_votes" => {
                assert!(
                    result.wait_us > timeout && result.split_tick_count > 0,
                    "{name}: {result:?}"
                )
            }
            // All correct replicas accept or refuse, and all count a rejection that one has counted.
            "last_echo" | "false_relay" | "second_round" | "third_round" => {
                assert_eq!(result.split_tick_count, 0, "{name}")
            }
            _ => {}
        }
    }
}

#[test]
fn attacks_meet_the_deadline_beside_two_distant_replicas() {
    check_attacks(Placement::TwoDistant, 1_000);
}

#[test]
fn attacks_meet_the_deadline_on_the_national_network() {
    check_attacks(Placement::National, 1_000);
}

/// Its unchanged reports can need 3 orderings.
#[test]
fn attacks_are_bounded_for_a_device_that_reaches_3_replicas() {
    check_attacks(Placement::PartialReach, 2_500);
}

#[track_caller]
fn check_deadline(placement: Placement, seed: u64, name: &str) {
    let fault = parse_variant(&list_timed_attacks(), Some(name))
        .unwrap()
        .unwrap();
    let wait_us = placement.run_attack(seed, fault).wait_us;
    assert!(wait_us <= SECOND, "missed the deadline: wait_us={wait_us}");
}

#[test]
#[should_panic(expected = "missed the deadline")]
fn slow_exclusion_keeps_the_deadline_of_a_device_that_reaches_3_replicas() {
    check_deadline(Placement::PartialReach, 0, "slow_exclusion");
}

#[test]
#[should_panic(expected = "missed the deadline")]
fn split_ballots_keep_the_deadline_on_a_lossy_distant_link() {
    (0..8).for_each(|seed| check_deadline(Placement::Lossy, seed, "split"));
}

#[test]
#[should_panic(expected = "missed the deadline")]
fn bursts_of_exclusions_keep_the_deadline_beside_two_distant_replicas() {
    (0..16).for_each(|seed| check_deadline(Placement::TwoDistant, seed, "exclusion_bursts"));
}

#[test]
fn attacks_are_bounded_beside_a_stalling_and_a_distant_replica() {
    check_attacks(Placement::Stalling, 1_500);
}

#[test]
fn attacks_are_bounded_at_a_round_trip_of_300_ms() {
    check_attacks(Placement::OneRemote, 1_500);
}

/// A search found this script.
#[test]
#[should_panic(expected = "missed the deadline")]
fn claimed_restarts_and_abstentions_keep_the_deadline_beside_a_distant_replica() {
    use vumara_adversary::peer::script::{Content, Move, Script, Ticks, Time};
    use vumara_protocol::ReplicaMask as Roles;
    let (first_liar, second_liar, liars) =
        (Roles(0b010_0000), Roles(0b100_0000), Roles(0b110_0000));
    let mut script = Script::new(&[
        Move {
            ticks: Ticks::PeriodEnd,
            ..Move::new(first_liar, Content::Set, Roles(0b0_0111), Time::Measured(0))
        },
        Move::new(
            second_liar,
            Content::Abstention(8),
            Roles(0b1_1111),
            Time::Measured(25),
        ),
        Move::new(
            liars,
            Content::Yes(1, first_liar.complement()),
            Roles(0b0_0001),
            Time::Measured(190),
        ),
        Move::new(
            liars,
            Content::Relay(Roles(0b011_0000)),
            Roles(0b1_0000),
            Time::Maximum(199),
        ),
    ]);
    (script.rotates, script.restarts, script.period_ticks) = (false, true, 2);
    script.heartbeats.clock_offset_ticks = -1;
    for seed in [6_327_369_371_364_857_298].into_iter().chain(0..32) {
        let wait_us = Placement::OneDistant
            .run_attack(seed, PeerFault::Script(script))
            .wait_us;
        assert!(wait_us <= SECOND, "missed the deadline: wait_us={wait_us}");
    }
}
