//! The invariant of [`crate::confirmation`], at replica 0.

use crate::confirmation::TickReport;
use crate::live_votes::compute_vote_id;
use crate::message::{InputSet, Message};
use crate::test_support::{
    create_identities, create_report, create_set, deliver_reports, get_replica, poll_challenge,
    start_node,
};
use crate::timing::{FIRST_TICK, HEARTBEAT_INTERVAL, PERIOD_TICKS, VOTE_LIFETIME, WINDOW_TICKS};
use crate::{Action, HorizonRecord, LogRecord, Micros, Node};
use std::sync::Arc;
use vumara_protocol::{Batch, BatchId, Claim, Digest, REPLICA_COUNT, ReplicaMask, TickStatement};

const LATER: Micros = 60 * VOTE_LIFETIME;

/// A vote in ballot 2 of the first tick, which proposes to exclude every set.
fn sign_vote(signer_index: usize, is_yes: bool) -> Arc<TickStatement> {
    let yes = match is_yes {
        true => ReplicaMask::ALL,
        false => ReplicaMask::default(),
    };
    let claim = Claim::Votes {
        ballot: 2,
        yes,
        no: yes.complement(),
    };
    TickStatement::sign(&create_identities()[signer_index], FIRST_TICK, claim).into()
}

fn deliver_votes(node: &mut Node, now: Micros, votes: &[(usize, bool)]) {
    for &(index, is_yes) in votes {
        let vote = sign_vote(index, is_yes);
        node.handle_message(now, vote.signer, Message::Statements(vec![vote]));
    }
}

fn is_applied(node: &mut Node, now: Micros) -> bool {
    let _ = node.poll(now);
    node.get_status(now).tick == FIRST_TICK
}

fn create_recent_report() -> TickReport {
    TickReport {
        max_signed_tick: Some(FIRST_TICK + WINDOW_TICKS - 1),
        ..TickReport::default()
    }
}

/// The report of a peer that is a window ahead, and has applied the first tick with `digest` for all sets.
fn create_decision_report(digest: Option<Digest>) -> TickReport {
    TickReport {
        max_signed_tick: Some(FIRST_TICK + WINDOW_TICKS),
        decisions: Some((FIRST_TICK, vec![compute_vote_id(&[digest; REPLICA_COUNT])])),
    }
}

/// Replicas 1 and 2 tell the others no, which rejects the ballot with the votes of 3, 4 and 6.
/// Replica 0 is cut off until 1 and 2 have long been repaired, and 3 and 6 have become faulty.
/// Returns it with 5 yes votes, and its challenge from before the partition.
fn collect_split_ballot() -> (Node, u64) {
    let mut node = start_node(Vec::new());
    let challenge = poll_challenge(&mut node, 0);
    deliver_reports(
        &mut node,
        0,
        challenge,
        &[1, 2, 3, 4, 5, 6],
        create_recent_report(),
    );
    let votes = [(1, true), (2, true), (3, false), (4, false), (5, true)];
    deliver_votes(&mut node, 0, &votes);
    assert!(!is_applied(&mut node, 0));
    let _ = node.poll(LATER - HEARTBEAT_INTERVAL);
    deliver_votes(&mut node, LATER, &[(3, true), (6, true)]);
    (node, challenge)
}

#[test]
fn statements_of_successive_liars_decide_no_split_ballot() {
    let (mut node, old_challenge) = collect_split_ballot();
    let challenge = poll_challenge(&mut node, LATER);
    assert!(
        !is_applied(&mut node, LATER),
        "a rejected ballot has decided"
    );
    // Replica 5 was cut off too, so 1, 2 and 4 have helped the liars to decide the later ticks.
    deliver_reports(&mut node, LATER, challenge, &[5], create_recent_report());
    for lie in [create_recent_report(), create_decision_report(None)] {
        deliver_reports(&mut node, LATER, challenge, &[3, 6], lie);
        for (challenge, report) in [
            (old_challenge, create_recent_report()),
            (challenge, create_decision_report(Some(Digest::default()))),
            (challenge, TickReport::default()),
        ] {
            deliver_reports(&mut node, LATER, challenge, &[1, 2, 4], report);
            assert!(
                !is_applied(&mut node, LATER),
                "a rejected ballot has decided"
            );
        }
    }
}

#[test]
fn late_decision_is_applied_with_any_4_correct_peers_or_3_equal_decisions() {
    for (recent_count, equal_count) in [(4, 0), (3, 1), (2, 2), (0, 3)] {
        let (mut node, _) = collect_split_ballot();
        let challenge = poll_challenge(&mut node, LATER);
        for index in 1..=recent_count + equal_count {
            assert!(!is_applied(&mut node, LATER));
            let report = match index <= recent_count {
                true => create_recent_report(),
                false => create_decision_report(None),
            };
            deliver_reports(&mut node, LATER, challenge, &[index], report);
        }
        assert!(is_applied(&mut node, LATER));
    }
}

/// After a power loss of all replicas, nobody else can confirm such a tick.
#[test]
fn logged_decision_a_window_below_the_horizon_is_applied_and_confirmed_to_a_peer() {
    let restart_node = |horizon_tick| {
        let votes = (1..=5).map(|index| sign_vote(index, true)).collect();
        let horizon_record = HorizonRecord {
            horizon_tick,
            ..HorizonRecord::default()
        };
        start_node(vec![
            LogRecord::Statements(votes),
            LogRecord::Horizon(horizon_record),
        ])
    };
    assert!(!is_applied(
        &mut restart_node(FIRST_TICK + WINDOW_TICKS - 1),
        0
    ));
    let mut node = restart_node(FIRST_TICK + WINDOW_TICKS);
    assert!(is_applied(&mut node, 0));

    let (mut peer, _) = collect_split_ballot();
    assert!(!is_applied(&mut peer, LATER));
    let exchange_heartbeat = |node: &mut Node| {
        let find_heartbeat = |action| match action {
            Action::Send {
                message: Message::Heartbeat(heartbeat),
                ..
            } => Some(heartbeat),
            _ => None,
        };
        let actions = node.poll(LATER + HEARTBEAT_INTERVAL);
        actions.into_iter().find_map(find_heartbeat).unwrap()
    };
    let request = Message::Heartbeat(exchange_heartbeat(&mut peer));
    node.handle_message(LATER, create_identities()[1].replica, request);
    let report = TickReport::take_from(&mut exchange_heartbeat(&mut node));
    assert_eq!(report.decisions, create_decision_report(None).decisions);
    // No peer has shown whether its disk is old.
    assert_eq!(report.max_signed_tick, None);
}

#[test]
fn start_applies_the_ticks_that_the_log_shows_as_applied_without_any_peer() {
    let count_applied_ticks = |logged_offsets: &[u64]| {
        let base = BatchId {
            height: 1,
            tick: FIRST_TICK + PERIOD_TICKS,
            ..BatchId::default()
        };
        let (identities, claim) = (create_identities(), sign_vote(1, true).claim.clone());
        let decide_tick = |offset| {
            let sign = |signer| TickStatement::sign(signer, base.tick + offset, claim.clone());
            LogRecord::Statements(identities[1..=5].iter().map(sign).map(Arc::new).collect())
        };
        let mut records = Vec::from_iter((1..=PERIOD_TICKS + 9).map(decide_tick));
        records.extend((logged_offsets.iter()).map(|it| LogRecord::AppliedTick(base.tick + it)));
        records.push(LogRecord::Horizon(HorizonRecord {
            base,
            ..HorizonRecord::default()
        }));
        let mut node = start_node(records);
        (0..100).for_each(|_| drop(node.poll(0)));
        node.get_status(0).tick - base.tick
    };
    assert_eq!(count_applied_ticks(&[]), 0);
    assert_eq!(count_applied_ticks(&[2, 5]), 5);
    assert_eq!(count_applied_ticks(&[64, 67]), 67);
    // The earlier process skipped the rest of the first period, whose decisions are unconfirmed.
    assert_eq!(count_applied_ticks(&[5, 67]), 5);
}

/// It may resume before it has applied the logged ticks again.
#[test]
fn replay_ends_with_the_newest_logged_batch_whichever_tick_is_applied() {
    let batch = Batch::new(
        BatchId::default(),
        FIRST_TICK,
        0,
        Vec::new(),
        Default::default(),
    );
    let mut node = start_node(vec![LogRecord::Batch(batch.into())]);
    node.participation.rejoin_after(FIRST_TICK);
    let _ = node.poll(0);
    assert_eq!(node.cursors.min_reply_height, Some(1));
}

/// Replicas 1 and 2 list an input in included sets, and replica 6 in an excluded one. Returns whether
/// replica 0 adopts it while its peers have signed up to `max_signed_tick`.
fn is_input_adopted(max_signed_tick: u64) -> bool {
    let (mut node, tick) = (start_node(Vec::new()), FIRST_TICK + 1);
    let challenge = poll_challenge(&mut node, 0);
    deliver_votes(&mut node, 0, &[1, 2, 3, 4, 5].map(|index| (index, true)));
    let (mut digests, input) = ([None; REPLICA_COUNT], [create_report(0, 1)]);
    for (index, input_count) in [(1, 1), (2, 1), (3, 0), (4, 0), (5, 0), (6, 1)] {
        let set = InputSet {
            tick,
            ..create_set(index, &input[..input_count])
        };
        digests[index] = (index < 6).then(|| set.compute_digest());
        node.handle_message(0, get_replica(index), Message::Set(set.into()));
    }
    let votes = Claim::Votes {
        ballot: 1,
        yes: (1..6).map(get_replica).collect(),
        no: ReplicaMask::default(),
    };
    for identity in &create_identities()[1..6] {
        let claims = [Claim::from_digests(digests), votes.clone()];
        let statements = claims.map(|claim| TickStatement::sign(identity, tick, claim).into());
        node.handle_message(0, identity.replica, Message::Statements(statements.into()));
    }
    let ids = [[None; REPLICA_COUNT], digests].map(|digests| compute_vote_id(&digests));
    let report = TickReport {
        max_signed_tick: Some(max_signed_tick),
        decisions: Some((FIRST_TICK, ids.into())),
    };
    deliver_reports(&mut node, 0, challenge, &[1, 2, 3, 4, 5], report);
    assert!(is_applied(&mut node, 0));
    let _ = node.poll(0);
    assert_eq!(node.get_status(0).tick, tick);
    node.lister.pool.count_waiting() > 0
}

/// Replica 6 may have become faulty after the repair of 1 and 2.
#[test]
fn listings_of_successive_liars_do_not_add_up_to_an_adoption() {
    assert!(is_input_adopted(FIRST_TICK + WINDOW_TICKS));
    assert!(!is_input_adopted(FIRST_TICK + WINDOW_TICKS + 1));
}
