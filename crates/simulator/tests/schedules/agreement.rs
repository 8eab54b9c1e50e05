//! Sets, echoes and ballots under forgery, lost messages and power loss.

use crate::support::*;
use std::sync::Arc;
use vumara_adversary::peer::{Delivery as Timing, OtherSets, PeerFault, SetFault, Strategy};
use vumara_consensus::message::{InputSet, Message, Response};
use vumara_protocol::{
    BatchId, Certificate, Claim, Digest, PackedInputs, REPLICA_COUNT, ReplicaId, ReplicaMask,
    Statement, Vote,
};
use vumara_simulator::{Delivery, Effect, Healing, MILLISECOND};

pub fn create_set(tick: u64, owner: ReplicaId) -> InputSet {
    InputSet {
        tick,
        owner,
        wall_clock_ms: 0,
        aged_height: 0,
        restart_nonces: Vec::new(),
        predecessor: None,
        takes_share: false,
        version: Default::default(),
        inputs: PackedInputs::default(),
    }
}

pub fn create_echo(owner: ReplicaId, digest: Digest) -> Claim {
    let mut digests = [None; REPLICA_COUNT];
    digests[owner.index()] = Some(digest);
    Claim::from_digests(digests)
}

pub fn create_votes(ballot: u8, owner: ReplicaId, is_yes: bool) -> Claim {
    let [owner, none] = [ReplicaMask::of(owner), ReplicaMask::default()];
    let (yes, no) = if is_yes { (owner, none) } else { (none, owner) };
    Claim::Votes { ballot, yes, no }
}

/// Sends a set of X to `recipients` only, and returns its digest.
pub fn inject_set(cluster: &mut Cluster, tick: u64, recipients: &[ReplicaId]) -> Digest {
    let set = Arc::new(create_set(tick, X));
    for recipient in recipients {
        (cluster.simulation).inject_message(X, *recipient, Message::Set(set.clone()));
    }
    set.compute_digest()
}

/// The safety oracle checks every echo of a correct owner's set.
#[test]
fn forged_set_that_precedes_the_genuine_one_is_not_echoed() {
    let mut cluster = Cluster::start(create_config());
    let tick = cluster.find_future_tick();
    let forged = Arc::new(create_set(tick, A));
    for signer in [X, Y] {
        cluster.inject_claim(
            signer,
            &CORRECT,
            tick,
            create_echo(A, forged.compute_digest()),
        );
        for recipient in CORRECT {
            (cluster.simulation).inject_message(signer, recipient, Message::Set(forged.clone()));
        }
    }
    let excluded_count = cluster.get_status(B).peers[A.index()].excluded_set_count;
    cluster.wait_until(|cluster| cluster.get_status(B).tick >= tick);
    assert_eq!(
        cluster.get_status(B).peers[A.index()].excluded_set_count,
        excluded_count
    );
    cluster.finish_within(50);
}

/// The owner shows a set to 3 replicas and another to 2. Its partner reveals the fourth echo to 1
/// or 2 of them, at any time around the acceptance deadline, on its own link or the owner's.
#[test]
fn first_ballot_is_unanimous_whenever_the_fourth_echo_is_revealed() {
    let mut cluster = Cluster::start(create_site_config(20, &[X, Y]));
    cluster.clear_filter();
    let first_tick = cluster.find_future_tick();
    for delay_percent in (170..=310).step_by(10) {
        for (count, swaps_echoes) in [(1, false), (2, false), (1, true)] {
            let strategy = Strategy {
                period_ticks: 1,
                set: Timing::new(0, 3, 0),
                other_sets: OtherSets::Conflicting,
                echo: Timing::new(2, count, delay_percent),
                swaps_echoes,
                ..Strategy::LATE_ECHO
            };
            let attack = cluster.begin_attack(&[X, Y], PeerFault::Adaptive(strategy));
            cluster.run_for_ms(150);
            cluster.simulation.end_fault(attack);
        }
    }
    let mut values = std::collections::BTreeMap::new();
    for statement in CORRECT
        .iter()
        .flat_map(|voter| cluster.log.list_statements(*voter))
    {
        if let Claim::Votes { ballot: 1, yes, no } = statement.claim {
            let masks: &mut [ReplicaMask; 2] = values.entry(statement.tick).or_default();
            *masks = [masks[0].union(yes), masks[1].union(no)];
            assert!(masks[0].intersection(masks[1]).is_empty(), "{statement:?}");
        }
    }
    for index in [0, 1] {
        assert!(
            values
                .range(first_tick..)
                .filter(|(_, masks)| masks[index].contains(X))
                .count()
                > 50
        );
    }
    cluster.finish_within(150);
}

/// Only A learns the decision on the set of X, which needs the help of X and Y. Then all lose power,
/// and X and Y stay down. The oracle compares the chains of A and the others.
#[test]
fn decision_that_one_replica_saw_survives_a_power_loss_of_all() {
    // The deciding ballot, 0 for absent echoes, and the recipients of the set.
    for (ballot, recipients) in [
        (0, &[A][..]),
        (1, &[A, B, C]),
        (2, &[A, B]),
        (3, &[A, B, C]),
    ] {
        let mut cluster = Cluster::start(create_config());
        let tick = cluster.find_future_tick();
        let is_last_vote = move |claim: &Claim| matches!(claim, Claim::Votes { ballot: other, yes, .. } if *other == ballot && yes.contains(X));
        cluster.set_filter(&CORRECT, move |from, to, message| {
            let is_last = get_statements(message)
                .iter()
                .any(|held| is_last_vote(&held.claim));
            // Without the relay, an echo that only A receives splits ballot 1.
            let is_relay = get_statements(message).len() > 1 && !has_vote(message);
            drop_if(match get_tick(message) {
                Some(other) if other == tick => is_faulty(from) || is_relay || (is_last && to != A),
                _ => matches!(message, Message::Repair(_)),
            })
        });
        let digest = inject_set(&mut cluster, tick, recipients);
        let has_voted = |cluster: &Cluster, ballot: u8| {
            (CORRECT.iter()).all(|voter| {
                cluster
                    .log
                    .list_votes(*voter, tick, X)
                    .iter()
                    .any(|vote| vote.0 == ballot)
            })
        };
        match ballot {
            0 => cluster.inject_claim(Y, &[A], tick, Claim::from_digests([None; REPLICA_COUNT])),
            1 => cluster.inject_claim(Y, &CORRECT, tick, create_echo(X, digest)),
            2 => {}
            _ => cluster.inject_claim(Y, &[A], tick, create_echo(X, digest)),
        }
        cluster.wait_until(|cluster| cluster.get_status(A).tick >= tick);
        assert!(
            ballot == 0 || has_voted(&cluster, ballot),
            "ballot={ballot}"
        );
        assert!(
            ballot == 0 || cluster.get_status(B).tick < tick,
            "ballot={ballot}"
        );
        cluster.stop_replicas(&[X, Y]);
        cluster.restart_replicas(&CORRECT);
        cluster.clear_filter();
        cluster.finish();
    }
}

/// E sees a notarization of a set that it lacks. If it voted yes, ballot 1 could never be rejected,
/// and after the power loss nobody would have the set.
#[test]
fn set_that_no_disk_holds_is_excluded() {
    let mut cluster = Cluster::start(create_config());
    let tick = cluster.find_future_tick();
    cluster.set_filter(&CORRECT, move |from, _, message| {
        drop_if(match message {
            Message::SetRequest { .. } | Message::SetRepair(_) | Message::Repair(_) => true,
            _ => {
                get_tick(message) == Some(tick)
                    && (is_faulty(from) || get_statements(message).len() > 1)
            }
        })
    });
    let digest = inject_set(&mut cluster, tick, &[A, B, C]);
    cluster.inject_claim(Y, &[E], tick, create_echo(X, digest));
    cluster.wait_until(|cluster| !cluster.log.list_votes(E, tick, X).is_empty());
    assert_eq!(cluster.log.list_votes(E, tick, X), [(1, false)]);
    cluster.stop_replicas(&[X, Y]);
    cluster.restart_replicas(&CORRECT);
    cluster.clear_filter();
    cluster.finish();
}

/// While E is cut off, X and Y end every ballot about the set of X without rejecting any.
#[test]
fn ballots_that_cannot_decide_leave_no_long_timeout() {
    let mut cluster = Cluster::start(create_config());
    let tick = cluster.find_future_tick();
    cluster.partition_replicas(&[Y], Healing::Silent);
    let partition = cluster.partition_replicas(&[E], Healing::Silent);
    let is_about_own_set =
        |claim: &Claim| matches!(claim, Claim::Votes { yes, no, .. } if yes.union(*no).contains(X));
    cluster.set_filter(&[], move |from, _, message| {
        let is_withheld = matches!(message, Message::Set(_))
            || get_statements(message)
                .iter()
                .any(|held| is_about_own_set(&held.claim));
        drop_if(from == X && get_tick(message) == Some(tick) && is_withheld)
    });
    inject_set(&mut cluster, tick, &[A, B]);
    for ballot in 1..40 {
        cluster.inject_claim(X, &[A, B, C, D], tick, create_votes(ballot, X, true));
    }
    cluster.run_for_ms(8_000);
    assert_eq!(cluster.get_status(A).tick, tick - 1);
    cluster.stop_replicas(&[X, Y]);
    cluster.simulation.end_fault(partition);
    cluster.finish_recovery_within(500);
}

/// X and Y are silent, and E's statements take 50 hop bounds, which its heartbeats do not show.
#[test]
fn ticks_are_decided_while_a_needed_replica_is_later_than_any_first_timeout() {
    let mut cluster = Cluster::start(create_config());
    cluster.stop_replicas(&[X, Y]);
    cluster
        .simulation
        .set_filter(to_mask(&[E]), |from, _, message| match message {
            Message::Statements(_) if from == E => Delivery::Delay(350 * MILLISECOND),
            _ => Delivery::Deliver,
        });
    cluster.run_for_ms(5_000);
    cluster.wait_for_batches(3);
    cluster.clear_filter();
    cluster.finish();
}

#[test]
fn loss_of_one_kind_of_message_leaves_no_backlog_or_long_timeout() {
    let selectors: [fn(&Message) -> bool; 3] = [
        |message| matches!(message, Message::Set(_)),
        has_vote,
        |message| {
            matches!(
                message,
                Message::Finalize(_) | Message::Checkpoint(_) | Message::Response(_)
            )
        },
    ];
    for is_lost in selectors {
        let mut cluster = Cluster::start(create_config());
        (cluster.simulation).set_filter(to_mask(&CORRECT), move |_, _, message| {
            drop_if(is_lost(message))
        });
        cluster.run_for_ms(10_000);
        cluster.silence_faulty_replicas();
        cluster.finish_recovery_within(500);
    }
}

/// The held heartbeats arrive at once, with round trips of seconds.
#[test]
fn backlog_of_a_partition_does_not_raise_the_hop_bound() {
    let mut cluster = Cluster::start(create_config());
    cluster.stop_replicas(&[X, Y]);
    let hop_bound_us = cluster.get_status(A).hop_bound_us;
    let partition = cluster.partition_replicas(&[A, B], Healing::Retransmit);
    cluster.run_for_ms(2_000);
    cluster.simulation.end_fault(partition);
    for _ in 0..60 {
        cluster.run_for_ms(5);
        assert!(cluster.get_status(A).hop_bound_us < 2 * hop_bound_us);
    }
    cluster.finish_recovery_within(200);
}

/// Padding, false absent echoes and early no votes, which `SetFault::Pad` combines.
#[test]
fn useless_listings_and_statements_cause_little_traffic() {
    let measure_traffic = |attack: Option<PeerFault>| {
        let mut cluster = Cluster::start_loaded(create_config());
        attack.map(|fault| cluster.begin_attack(&[X, Y], fault));
        cluster.clear_filter();
        cluster.run_for_ms(1_000);
        let sizes = cluster.log.select_all(|from, to, message| {
            ((from, to) == (A, B)).then(|| borsh::object_length(message).unwrap())
        });
        let traffic = [sizes.iter().sum(), cluster.log.list_statements(A).len()];
        cluster.finish_within(50);
        traffic
    };
    let normal = measure_traffic(None);
    for variant in [SetFault::Pad, SetFault::Stall] {
        let attacked = measure_traffic(Some(PeerFault::FalseInputSets(Some(variant))));
        assert!(
            attacked[0] <= 8 * normal[0] && attacked[1] <= 3 * normal[1],
            "{attacked:?} {normal:?}"
        );
    }
}

/// In monad-bft, the check for distinct signers existed only in debug builds.
#[test]
fn certificate_with_repeated_signers_is_refused() {
    let mut cluster = Cluster::start(create_config());
    let batch = cluster.simulation.get_final_batch();
    let tick = (batch.tick + 1_000).next_multiple_of(64);
    let statement = Statement::Finalize(BatchId {
        tick,
        height: batch.height + 100,
        ..batch
    });
    let sign = |signer| {
        let identity = cluster.simulation.get_faulty_identity(signer);
        (signer, Vote::sign(&identity, statement).signature)
    };
    let signatures = [X, Y, X, Y, X].map(sign).to_vec();
    let response = Response::Certificates(vec![Certificate {
        statement,
        signatures,
    }]);
    (cluster.simulation).inject_message(X, A, Message::Response(response));
    cluster.wait_until(|cluster| cluster.get_status(A).peers[X.index()].violation_count == 1);
    assert!(cluster.get_status(A).tick < tick);
    cluster.finish();
}

/// As in commonware. Only A can decide the tick, and only with the vote in its log.
#[test]
fn restarted_replica_counts_its_own_logged_vote() {
    let mut cluster = Cluster::start(create_config());
    cluster.stop_replicas(&[X, Y]);
    // Their sets are then absent, which needs no further vote of A.
    cluster.run_for_ms(300);
    let tick = cluster.find_future_tick();
    let is_tick_vote =
        move |message: &Message| get_tick(message) == Some(tick) && has_vote(message);
    cluster.set_filter(&CORRECT, move |_, _, message| {
        drop_if(is_tick_vote(message))
    });
    cluster.wait_until(|cluster| !cluster.log.list_votes(A, tick, B).is_empty());
    cluster.restart_replicas(&[A]);
    cluster.set_filter(&CORRECT, move |from, _, message| {
        drop_if(from == A && is_tick_vote(message))
    });
    cluster.wait_until(|cluster| cluster.get_status(A).tick >= tick);
    cluster.clear_filter();
    assert_eq!(
        cluster.finish().get_effect_count(Effect::EquivocationProof),
        0
    );
}

/// As in commonware. A logs the echo of one set of X, and another one is included.
#[test]
fn own_echo_does_not_override_the_notarized_set() {
    let mut cluster = Cluster::start(create_config());
    let tick = cluster.find_future_tick();
    cluster.set_filter(&[A], move |from, to, message| match message {
        Message::Set(set) if (from, to, set.tick) == (X, A, tick) => {
            replace_with(Message::Set(create_set(tick, X).into()))
        }
        Message::Set(set) => drop_if((to, set.owner, set.tick) == (A, X, tick)),
        _ => drop_if(to == A && matches!(message, Message::Response(_))),
    });
    cluster.wait_until(|cluster| {
        cluster.get_status(B).tick > tick && !cluster.log.list_votes(A, tick, B).is_empty()
    });
    assert!(cluster.get_status(A).tick < tick);
    cluster.stop_replicas(&[X, Y]);
    cluster.restart_replicas(&[A]);
    cluster.clear_filter();
    cluster.finish();
}
