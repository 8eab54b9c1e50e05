//! Outages between a proposal and its confirmation. The oracle judges each run in real time.

use crate::support::*;
use vumara_adversary::peer::PeerFault;
use vumara_authority::Encoding;
use vumara_change::ClusterReply;
use vumara_consensus::Phase;
use vumara_consensus::message::{InputSet, Message, OwnerStatement, SetVersion};
use vumara_protocol::{InputHeader, InputKind, InputRef, PackedInputs, ReplicaMask};
use vumara_simulator::{Config, Delivery, Effect, Fault, FaultId, Healing, SECOND};

const WINDOW_MS: u64 = 6_000;
/// Above the window and everything that may extend it.
const OUTAGE_MS: u64 = 13_000;

fn isolate_client(cluster: &mut Cluster, client_index: usize) -> FaultId {
    let replicas = ReplicaMask::ALL;
    cluster.simulation.begin_fault(Fault::DeviceIsolation {
        client_index,
        replicas,
    })
}

fn pause_all(cluster: &mut Cluster, duration_ms: u64) {
    let replicas = ReplicaMask::ALL;
    let pause = cluster.simulation.begin_fault(Fault::Pause { replicas });
    cluster.run_for_ms(duration_ms);
    cluster.simulation.end_fault(pause);
}

fn has_reply(cluster: &Cluster, is_expected: impl Fn(ClusterReply) -> bool) -> bool {
    let mut answers = cluster.simulation.answers().iter();
    answers.any(|answer| ClusterReply::decode(&answer.decision).is_ok_and(&is_expected))
}

/// The dispatcher of client 0 proposes a change before `run_faults`, and that of client 1 after it.
/// X and Y state false clocks. `expected` is whether that applies the change. A repetition always must.
fn check_confirmation(expected: bool, run_faults: impl Fn(&mut Cluster)) {
    for has_new_session in [false, true] {
        let mut config = Config {
            confirmation_window_ms: WINDOW_MS,
            ..create_config()
        };
        config.settings.min_tick_interval_us = 8_000;
        let mut cluster = Cluster::start(config);
        cluster.begin_attack(&[X, Y], PeerFault::FalseInputSets(None));
        let isolation = isolate_client(&mut cluster, 1);
        cluster.simulation.start_roster_change();
        cluster.wait_until(|it| has_reply(it, |reply| reply == ClusterReply::AwaitingConfirmation));
        let other_isolation = isolate_client(&mut cluster, 0);
        run_faults(&mut cluster);
        if has_new_session {
            cluster.simulation.restart_client(1);
        }
        cluster.simulation.end_fault(isolation);
        cluster.run_for_ms(1_500);
        let is_applied = has_reply(&cluster, |reply| {
            matches!(reply, ClusterReply::Current { .. })
        });
        cluster.simulation.end_fault(other_isolation);
        assert!(
            cluster
                .simulation
                .run_until(3 * SECOND, |it| !it.is_changing())
        );
        assert_eq!(cluster.finish().get_effect_count(Effect::Confirmation), 1);
        assert_eq!(is_applied, expected, "has_new_session={has_new_session}");
    }
}

#[test]
fn proposal_expires_while_all_replicas_are_paused() {
    check_confirmation(false, |cluster| pause_all(cluster, OUTAGE_MS));
}

#[test]
fn proposal_expires_in_a_partition_whose_old_sets_arrive_afterwards() {
    check_confirmation(false, |cluster| {
        let partition = cluster.partition_replicas(&[A, B, C], Healing::Retransmit);
        cluster.run_for_ms(OUTAGE_MS);
        cluster.simulation.end_fault(partition);
    });
}

#[test]
fn proposal_expires_if_the_correct_replicas_return_one_by_one() {
    check_confirmation(false, |cluster| {
        for absence in CORRECT.map(|replica| cluster.stop_replicas(&[replica])) {
            cluster.run_for_ms(OUTAGE_MS / 3);
            cluster.simulation.end_fault(absence);
        }
    });
}

/// No pause is long enough for a stall, and each takes one step of logical time.
#[test]
fn proposal_expires_in_many_short_outages() {
    check_confirmation(false, |cluster| {
        for _ in 0..5 {
            pause_all(cluster, OUTAGE_MS / 5 - 100);
            cluster.run_for_ms(100);
        }
    });
}

#[test]
fn proposal_survives_an_outage_within_its_window() {
    check_confirmation(true, |cluster| pause_all(cluster, 2_500));
}

/// With the 2 faulty replicas, 3 cannot vouch for the age of the first proposal.
#[test]
fn restart_beside_2_faulty_replicas_costs_one_repetition() {
    check_confirmation(false, |cluster| {
        cluster.restart_replicas(&[A]);
        cluster.wait_for_phase(A, Phase::Voting);
        // The faulty clocks restart at least every 512 ticks.
        cluster.run_for_ms(4_500);
    });
}

/// X and Y list only a forged command, and state `is_stalled` and a clock that restarts in every tick.
fn falsify_set(set: &InputSet, is_stalled: bool) -> InputSet {
    let header = InputHeader {
        kind: InputKind::Command,
        ..InputHeader::default()
    };
    let payload = &[1];
    InputSet {
        version: SetVersion::V6(OwnerStatement {
            elapsed_clock_ms: set.tick << 32,
            is_stalled,
            ..OwnerStatement::default()
        }),
        inputs: PackedInputs::pack([InputRef { header, payload }].into_iter()),
        ..set.clone()
    }
}

/// The sets of D and E never get a fourth echo, so X and Y are 2 of the only 5 included owners. They
/// let no reading seem recent, except to `informed_replicas`.
fn check_change_beside_late_owners(informed_replicas: ReplicaMask, is_stalled: bool) {
    let mut config = create_config();
    config.settings.min_tick_interval_us = 32_000;
    let mut cluster = Cluster::start(config);
    cluster.set_filter(&[], move |from, to, message| match message {
        Message::Set(set) if [D, E].contains(&set.owner) => drop_if(to == A || is_faulty(to)),
        Message::Set(set) if is_faulty(set.owner) => {
            let mut false_set = falsify_set(set, is_stalled);
            if let SetVersion::V6(statement) = &mut false_set.version
                && !informed_replicas.is_empty()
            {
                statement.elapsed_clock_ms = set.get_statement().unwrap().elapsed_clock_ms;
            }
            replace_with(Message::Set(false_set.into()))
        }
        Message::Heartbeat(heartbeat) if is_faulty(from) && !informed_replicas.contains(to) => {
            let mut heartbeat = heartbeat.clone();
            heartbeat.elapsed_clock_ms ^= 1 << 40;
            replace_with(Message::Heartbeat(heartbeat))
        }
        _ => Delivery::Deliver,
    });
    cluster.run_for_ms(5_000);
    let excluded_count = cluster.get_status(B).peers[D.index()].excluded_set_count;
    assert!(excluded_count > 100, "excluded_count={excluded_count}");
    cluster.simulation.start_roster_change();
    let is_applied = (cluster.simulation).run_until(3 * SECOND, |it| !it.is_changing());
    assert!(is_applied, "no change is confirmed");
    assert_eq!(cluster.finish().get_effect_count(Effect::Confirmation), 1);
}

/// If A stated a stall alone, its listings of commands would not count.
#[test]
fn liars_beside_2_late_owners_censor_no_command() {
    check_change_beside_late_owners(ReplicaMask::of(A).complement(), false);
}

/// If a correct owner stated a stall with them, their clocks would count by themselves.
#[test]
fn liars_beside_2_late_owners_expire_no_proposal() {
    check_change_beside_late_owners(ReplicaMask::default(), true);
}
