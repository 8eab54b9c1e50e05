//! The bounds that fit into a test run, and each seeded defect.

use std::fmt::Debug;
use std::hash::Hash;

use clap::ValueEnum;
use stateright::{Checker, HasDiscoveries, Model};
use vumara_model_check::{
    CheckResult, DeadlineDefect, DeadlineModel, DiskFaults, Disturbance, InstanceDefect,
    InstanceModel, Owner, ProgressDefect, ProgressModel, RestartDefect, RestartModel, check_model,
};

const THREAD_COUNT: usize = 2;
const AGREEMENT: &str = "all decisions agree";
const UNIQUENESS: &str = "at most one set is notarized";
const DURABILITY: &str = "an included set is notarized and on a correct disk";
const PROGRESS: &str = "the correct replicas alone can decide";

fn create_restart_model(faults: DiskFaults, defect: Option<RestartDefect>) -> RestartModel {
    RestartModel {
        tick_count: 3,
        window_ticks: 1,
        faults,
        defect,
    }
}

fn assert_passed(result: CheckResult) {
    assert!(
        result.counterexamples.is_empty() && result.unreached.is_empty(),
        "{result:#?}"
    );
}

/// A defect may violate other properties first, so the search continues until `property` fails.
fn assert_violated<M>(model: M, property: &'static str)
where
    M: Model + Copy + Debug + Send + Sync + 'static,
    M::State: Hash + Send + Sync + Clone + PartialEq,
    M::Action: Clone + PartialEq,
{
    let checker = model
        .checker()
        .finish_when(HasDiscoveries::AnyOf([property].into()));
    let path = checker.spawn_bfs().join().discovery(property);
    assert!(path.is_some(), "property={property:?} holds in {model:?}");
}

#[test]
fn an_instance_is_safe_and_never_stuck() {
    for owner in [Owner::Correct, Owner::Faulty] {
        let model = InstanceModel {
            ballot_count: 3,
            owner,
            defect: None,
        };
        assert_passed(check_model(model, THREAD_COUNT));
    }
}

#[test]
fn each_defect_of_agreement_is_found() {
    use InstanceDefect::*;
    for (defect, ballot_count, owner, expected) in [
        (QuorumOfFour, 2, Owner::Faulty, AGREEMENT),
        (ThreeEchoes, 2, Owner::Faulty, UNIQUENESS),
        (FourAbsentEchoes, 2, Owner::Correct, AGREEMENT),
        (YesWithoutRejection, 2, Owner::Faulty, AGREEMENT),
        (YesAfterOneRejection, 4, Owner::Correct, AGREEMENT),
        (YesWithoutNotarization, 2, Owner::Faulty, DURABILITY),
        (YesWithoutSet, 2, Owner::Faulty, PROGRESS),
        (SetNotLogged, 2, Owner::Faulty, DURABILITY),
        (VoteBeforeSync, 2, Owner::Correct, AGREEMENT),
        (EchoAfterRestart, 2, Owner::Faulty, UNIQUENESS),
        (EchoAfterAbsence, 2, Owner::Faulty, AGREEMENT),
        (PendingAsAbsent, 2, Owner::Correct, AGREEMENT),
    ] {
        let defect = Some(defect);
        assert_violated(
            InstanceModel {
                ballot_count,
                owner,
                defect,
            },
            expected,
        );
    }
}

#[test]
fn liars_cannot_delay_a_decision_beyond_the_bound() {
    let (has_skew, defect) = (false, None);
    assert_passed(check_model(
        DeadlineModel { has_skew, defect },
        THREAD_COUNT,
    ));
}

#[test]
fn each_defect_of_the_schedule_is_found() {
    for defect in DeadlineDefect::value_variants() {
        let (has_skew, defect) = (false, Some(*defect));
        assert_violated(
            DeadlineModel { has_skew, defect },
            "all decide within the bound",
        );
    }
}

const TIMELY_COORDINATOR: ProgressModel = ProgressModel {
    ballot_count: 2,
    disturbance: Disturbance::None,
    restart_count: 0,
    defect: None,
};
const FAULTY_COORDINATOR: ProgressModel = ProgressModel {
    ballot_count: 1,
    disturbance: Disturbance::FaultyCoordinator,
    restart_count: 1,
    defect: None,
};

#[test]
fn active_liars_can_neither_block_a_ballot_nor_pass_a_timely_coordinator() {
    for model in [TIMELY_COORDINATOR, FAULTY_COORDINATOR] {
        assert_passed(check_model(model, THREAD_COUNT));
    }
}

#[test]
fn each_defect_of_coordination_is_found() {
    use ProgressDefect::*;
    const COMPLETION: &str = "the correct replicas alone end the ballots";
    for (defect, model, expected) in [
        (
            EndsWithAnyVotes,
            TIMELY_COORDINATOR,
            "nobody leaves the ballots of a timely coordinator",
        ),
        (SingleIntent, FAULTY_COORDINATOR, COMPLETION),
        (IgnoresRestart, FAULTY_COORDINATOR, COMPLETION),
    ] {
        let defect = Some(defect);
        assert_violated(ProgressModel { defect, ..model }, expected);
    }
}

#[test]
fn no_restart_or_exposed_disk_fault_makes_a_replica_sign_twice() {
    for faults in [
        DiskFaults::None,
        DiskFaults::Lost,
        DiskFaults::Old,
        DiskFaults::OldAfterLie,
    ] {
        assert_passed(check_model(
            create_restart_model(faults, None),
            THREAD_COUNT,
        ));
    }
}

#[test]
fn each_defect_of_the_start_up_rule_is_found() {
    use RestartDefect::*;
    for (defect, faults) in [
        (Some(EchoAboveHorizon), DiskFaults::None),
        (Some(SignsAboveWindow), DiskFaults::Lost),
        (Some(EarlyRejoin), DiskFaults::Lost),
        (Some(StaleNonce), DiskFaults::Lost),
        (Some(LostLogAsEmpty), DiskFaults::Lost),
        (Some(NoEchoInAnswer), DiskFaults::Old),
        (Some(NoHighestVoteInAnswer), DiskFaults::OldAfterLie),
        (None, DiskFaults::UnexposedOld),
    ] {
        assert_violated(
            create_restart_model(faults, defect),
            "nothing is signed twice",
        );
    }
}
