//! The invariant of [`crate::live_votes`], for every kind of vote that replica 0 collects: a quorum of
//! simultaneous votes counts, and the same votes of successive liars do not.

use crate::live_votes::compute_vote_id;
use crate::message::{Heartbeat, InputSet, Message, RelayMessage, Response};
use crate::test_support::{create_identities, create_set, poll_challenge, start_node};
use crate::timing::{FIRST_TICK, HEARTBEAT_INTERVAL, MAX_LEAD_TICKS, PERIOD_TICKS, VOTE_LIFETIME};
use crate::{Action, ExecutionEvent, Micros, Node, RelayCommand};
use vumara_protocol::{
    BatchId, Checkpoint, CheckpointVote, Claim, Digest, Identity, Statement, TickStatement, Vote,
};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Timing {
    Simultaneous,
    /// Each liar votes `VOTE_LIFETIME` after the one before it.
    Successive,
    /// The same, but all their messages arrive together, as after a pause of the recipient.
    SuccessiveAndDelayed,
}

/// Delivers what `create_messages` returns for each of `liar_count` peers and a valid heartbeat of it.
fn deliver_votes(
    timing: Timing,
    liar_count: usize,
    create_messages: impl Fn(&Identity, Heartbeat) -> Vec<Message>,
) -> (Node, Micros) {
    let identities = create_identities();
    let mut node = start_node(Vec::new());
    let (mut now, mut pending) = (0, Vec::new());
    for liar in &identities[1..=liar_count] {
        now += match timing {
            Timing::Simultaneous => HEARTBEAT_INTERVAL,
            _ => VOTE_LIFETIME,
        };
        let heartbeat = Heartbeat {
            returned_challenge: poll_challenge(&mut node, now),
            ..Heartbeat::default()
        };
        let messages = create_messages(liar, heartbeat).into_iter();
        pending.extend(messages.map(|message| (liar.replica, message)));
        if timing != Timing::SuccessiveAndDelayed || liar.replica.index() == liar_count {
            for (sender, message) in pending.drain(..) {
                node.handle_message(now, sender, message);
            }
        }
    }
    (node, now)
}

#[track_caller]
fn assert_only_simultaneous_votes_count(has_counted: impl Fn(Timing) -> bool) {
    let timings = [
        Timing::Simultaneous,
        Timing::Successive,
        Timing::SuccessiveAndDelayed,
    ];
    assert_eq!(timings.map(has_counted), [true, false, false]);
}

fn create_future_batch() -> BatchId {
    BatchId {
        tick: FIRST_TICK + (PERIOD_TICKS << 20),
        height: 1 << 20,
        ..BatchId::default()
    }
}

#[test]
fn checkpoint_votes_of_successive_liars_certify_nothing() {
    let checkpoint = Checkpoint {
        batch: create_future_batch(),
        byte_count: 1,
        root: Digest::default(),
    };
    assert_only_simultaneous_votes_count(|timing| {
        let (node, _) = deliver_votes(timing, 3, |liar, mut heartbeat| {
            heartbeat.vote_ids.push(compute_vote_id(&checkpoint));
            let vote = Message::Checkpoint(CheckpointVote::sign(liar, checkpoint));
            vec![vote, Message::Heartbeat(heartbeat)]
        });
        node.pipeline.checkpoints.certified.is_some()
    });
}

#[test]
fn proof_of_a_checkpoint_needs_4_valid_signers_and_2_simultaneous_votes() {
    let checkpoint = Checkpoint {
        batch: create_future_batch(),
        byte_count: 1,
        root: Digest::default(),
    };
    let is_certified = |timing, liar_count, valid_count: usize| {
        let sign_vote = |signer| CheckpointVote::sign(signer, checkpoint);
        let identities = create_identities();
        let mut votes = Vec::from_iter(identities[1..=valid_count].iter().map(sign_vote));
        let signer = identities[6].replica;
        votes.extend([votes[2], CheckpointVote { signer, ..votes[0] }]);
        let (node, _) = deliver_votes(timing, liar_count, |_, mut heartbeat| {
            heartbeat.vote_ids.push(compute_vote_id(&checkpoint));
            let proof = Message::Response(Response::Checkpoints(votes.clone()));
            vec![proof, Message::Heartbeat(heartbeat)]
        });
        node.pipeline.checkpoints.certified.is_some()
    };
    assert_only_simultaneous_votes_count(|timing| is_certified(timing, 2, 4));
    assert!(!is_certified(Timing::Simultaneous, 2, 3));
    assert!(!is_certified(Timing::Simultaneous, 1, 4));
}

#[test]
fn finality_votes_of_successive_liars_prove_nothing() {
    let statement = Statement::Finalize(create_future_batch());
    assert_only_simultaneous_votes_count(|timing| {
        let (node, now) = deliver_votes(timing, 5, |liar, mut heartbeat| {
            heartbeat.vote_ids.push(compute_vote_id(&statement));
            let vote = Message::Finalize(Vote::sign(liar, statement));
            vec![vote, Message::Heartbeat(heartbeat)]
        });
        node.get_status(now).final_height > 0
    });
}

#[test]
fn results_of_successive_liars_raise_no_alarm() {
    let batch = BatchId {
        height: 10,
        ..BatchId::default()
    };
    assert_only_simultaneous_votes_count(|timing| {
        let (mut node, now) = deliver_votes(timing, 3, |_, mut heartbeat| {
            heartbeat.results.push((batch.height, 1));
            vec![Message::Heartbeat(heartbeat)]
        });
        node.pipeline.execution.dispatched = Some(batch);
        // A replica that lags executes the batch when every vote has expired.
        let (now, result) = (now + VOTE_LIFETIME, Some(2));
        node.handle_execution_event(now, ExecutionEvent::Executed { batch, result });
        node.get_status(now).execution_alarm.is_some()
    });
}

/// Returns whether the absent echoes of the 6 peers decide `tick`.
fn is_decided_by_echoes(timing: Timing, tick: u64) -> bool {
    let (mut node, now) = deliver_votes(timing, 6, |liar, _| {
        let echo = TickStatement::sign(liar, tick, Claim::from_digests([None; _]));
        vec![Message::Statements(vec![echo.into()])]
    });
    let _ = node.poll(now);
    (node.ticks.get_tick(tick)).is_some_and(|tick| tick.list_included_sets().is_some())
}

#[test]
fn statements_of_successive_liars_decide_no_tick() {
    assert!(is_decided_by_echoes(Timing::Simultaneous, FIRST_TICK + 1));
    assert!(!is_decided_by_echoes(Timing::Successive, FIRST_TICK + 1));
}

#[test]
fn no_statement_is_kept_above_the_ticks_in_which_a_liar_counts_as_faulty() {
    let last_tick = FIRST_TICK - 1 + MAX_LEAD_TICKS;
    assert!(is_decided_by_echoes(Timing::Simultaneous, last_tick));
    assert!(!is_decided_by_echoes(Timing::Simultaneous, last_tick + 1));
}

#[test]
fn no_set_is_kept_whose_listings_outlast_the_ticks_in_which_a_liar_counts_as_faulty() {
    let last_tick = FIRST_TICK - 1 + MAX_LEAD_TICKS;
    for (tick, expected) in [(last_tick, true), (last_tick + 1, false)] {
        let (node, _) = deliver_votes(Timing::Simultaneous, 1, |liar, _| {
            let set = create_set(liar.replica.index(), &[]);
            vec![Message::Set(InputSet { tick, ..set }.into())]
        });
        assert_eq!(node.ticks.get_tick(tick).is_some(), expected);
    }
}

/// Execution counts the results that arrive within 150 ms of each other.
#[test]
fn delayed_results_of_successive_liars_do_not_reach_execution() {
    let (mut node, now) = deliver_votes(Timing::SuccessiveAndDelayed, 3, |_, heartbeat| {
        let results = Message::Relay(RelayMessage::Results(Vec::new()));
        vec![Message::Heartbeat(heartbeat), results]
    });
    let get_sender = |action| match action {
        Action::Relay(RelayCommand::Message { sender, .. }) => Some(sender.index()),
        _ => None,
    };
    let senders: Vec<_> = node.poll(now).into_iter().filter_map(get_sender).collect();
    assert_eq!(senders, [3]);
}
