//! What a faulty peer has sent must not be held against the correct process that replaces it.

mod support;

use std::sync::Arc;
use support::create_identities;
use vumara_consensus::message::{Message, VoteMessage};
use vumara_consensus::{ExecutionEvent, Micros, Node, Settings, StartState};
use vumara_protocol::{
    BatchId, Checkpoint, CheckpointVote, Identity, SnapshotImage, Statement, Vote,
};

const MILLISECOND: Micros = 1_000;
const REPAIRED_INDEX: usize = 1;

/// Returns replica 0, and the identities of all replicas.
fn start_node() -> (Node, Vec<Identity>) {
    let identities = create_identities();
    let start = StartState {
        snapshot: Some(Arc::new(SnapshotImage::new(BatchId::default(), Vec::new()))),
        records: Vec::new(),
        restart_nonce: 1,
        wall_clock_ms: 0,
    };
    let mut node = Node::new(identities[0].clone(), Settings::default(), start, 0);
    node.handle_execution_event(0, ExecutionEvent::Restored(BatchId::default()));
    (node, identities)
}

fn create_vote(signer: &Identity, statement: Statement) -> Message {
    Message::Vote(VoteMessage {
        statement,
        signature: Vote::sign(signer, statement).signature,
        leader_signature: None,
        suspected: Default::default(),
    })
}

fn create_batch_id(height: u64) -> BatchId {
    BatchId {
        view: height,
        height,
        ..BatchId::default()
    }
}

#[test]
fn a_forged_vote_for_a_future_view_does_not_displace_the_vote_on_a_new_link() {
    const VIEW: u64 = 200;
    let (mut node, identities) = start_node();
    let repaired = identities[REPAIRED_INDEX].replica;
    let statement = Statement::Nullify(VIEW);
    node.handle_message(0, repaired, create_vote(&identities[6], statement));
    node.handle_link(0, repaired, false);
    node.handle_link(0, repaired, true);
    for identity in &identities[1..=5] {
        node.handle_message(0, identity.replica, create_vote(identity, statement));
    }
    drop(node.poll(0));
    let status = node.get_status(0);
    assert_eq!(status.view, VIEW + 1);
    assert_eq!(status.peers[REPAIRED_INDEX].violation_count, 0);
}

#[test]
fn a_new_link_shortens_a_ban_but_does_not_end_it() {
    for (has_new_link, expected_end) in [(false, 1_000 * MILLISECOND), (true, 250 * MILLISECOND)] {
        let (mut node, identities) = start_node();
        let repaired = identities[REPAIRED_INDEX].replica;
        let checkpoint = SnapshotImage::new(create_batch_id(1), Vec::new()).checkpoint;
        let foreign_vote = CheckpointVote::sign(&identities[6], checkpoint);
        node.handle_message(0, repaired, Message::Checkpoint(foreign_vote));
        if has_new_link {
            node.handle_link(0, repaired, true);
        }
        for now in [expected_end - 1, expected_end] {
            node.handle_message(now, repaired, Message::Heartbeat(Default::default()));
            let is_live = node.get_status(now).peers[REPAIRED_INDEX].is_live;
            assert_eq!(is_live, now == expected_end, "now={now}");
        }
    }
}

#[test]
fn checkpoint_votes_for_unreachable_heights_do_not_displace_later_ones() {
    let (mut node, identities) = start_node();
    let send_vote = |node: &mut Node, signer: &Identity, checkpoint: Checkpoint| {
        let vote = CheckpointVote::sign(signer, checkpoint);
        node.handle_message(0, signer.replica, Message::Checkpoint(vote));
    };
    for height in u64::MAX - 8..u64::MAX {
        let checkpoint = SnapshotImage::new(create_batch_id(height), Vec::new()).checkpoint;
        send_vote(&mut node, &identities[REPAIRED_INDEX], checkpoint);
    }
    let image = Arc::new(SnapshotImage::new(create_batch_id(5), Vec::new()));
    for identity in &identities[1..=4] {
        send_vote(&mut node, identity, image.checkpoint);
    }
    node.handle_execution_event(0, ExecutionEvent::SnapshotSynced(image));
    drop(node.poll(0));
    assert_eq!(node.get_status(0).stable_height, 5);
}

/// A peer resends the vote of an old snapshot for as long as it serves that snapshot.
#[test]
fn a_resent_old_checkpoint_vote_does_not_displace_the_newest() {
    let (mut node, identities) = start_node();
    let create_image = |height| SnapshotImage::new(create_batch_id(height), Vec::new());
    for identity in &identities[1..=4] {
        for height in (1..=10).chain([1]) {
            let vote = CheckpointVote::sign(identity, create_image(height).checkpoint);
            node.handle_message(0, identity.replica, Message::Checkpoint(vote));
        }
    }
    node.handle_execution_event(0, ExecutionEvent::SnapshotSynced(create_image(10).into()));
    drop(node.poll(0));
    assert_eq!(node.get_status(0).stable_height, 10);
}
