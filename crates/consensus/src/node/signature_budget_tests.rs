//! Certificates with a key that replica 0 lacks must not displace the messages that lead to that key.

use crate::live_votes::compute_vote_id;
use crate::message::{Heartbeat, Message, Response};
use crate::pipeline::serving::MAX_CERTIFICATES_PER_RESPONSE;
use crate::test_support::{create_identities, get_replica, poll_challenge, start_node};
use crate::timing::{FIRST_TICK, HEARTBEAT_INTERVAL, PERIOD_TICKS};
use crate::{Micros, Node, SECOND};
use std::sync::Arc;
use vumara_protocol::{
    AGREEMENT_QUORUM, BatchId, Certificate, Checkpoint, CheckpointVote, Digest, Identity,
    SigningKey, Statement, Vote,
};

const NOW: Micros = HEARTBEAT_INTERVAL;
/// A period whose keys a replica without batches does not know.
const FUTURE_PERIOD: u64 = 1 << 20;

fn create_batch(period: u64) -> BatchId {
    BatchId {
        tick: FIRST_TICK + period * PERIOD_TICKS,
        height: period,
        ..BatchId::default()
    }
}

/// Replica 5 has a key that replica 0 lacks.
fn create_identities_with_unknown_key() -> Vec<Identity> {
    let mut identities = create_identities();
    identities[5].signer = Arc::new(SigningKey::from_seed([99; 32]));
    identities
}

/// Returns a response with a certificate of replicas 1 to 5 for each of `periods`.
fn create_response(identities: &[Identity], periods: impl IntoIterator<Item = u64>) -> Message {
    let create_certificate = |period| {
        let statement = Statement::Finalize(create_batch(period));
        let sign_vote =
            |signer: &Identity| (signer.replica, Vote::sign(signer, statement).signature);
        let signatures = identities[1..=AGREEMENT_QUORUM]
            .iter()
            .map(sign_vote)
            .collect();
        Certificate {
            statement,
            signatures,
        }
    };
    let certificates = periods.into_iter().map(create_certificate).collect();
    Message::Response(Response::Certificates(certificates))
}

/// Starts replica 0, to which replicas 1 and 2 send a full response with the unknown key at `NOW`.
fn start_node_with_failed_certificates() -> Node {
    let mut node = start_node(Vec::new());
    let periods = (FUTURE_PERIOD..).take(MAX_CERTIFICATES_PER_RESPONSE);
    let response = create_response(&create_identities_with_unknown_key(), periods);
    for peer in [1, 2].map(get_replica) {
        node.handle_message(NOW, peer, response.clone());
        assert_eq!(node.peers[peer].violation_count, 0);
    }
    assert_eq!(node.get_status(NOW).final_height, 0);
    node
}

#[test]
fn checkpoint_is_certified_after_certificates_with_an_unknown_key() {
    let mut node = start_node_with_failed_certificates();
    let checkpoint = Checkpoint {
        batch: create_batch(FUTURE_PERIOD),
        byte_count: 1,
        root: Digest::default(),
    };
    let signers = &create_identities_with_unknown_key()[1..=AGREEMENT_QUORUM];
    let votes = Vec::from_iter(
        signers
            .iter()
            .map(|signer| CheckpointVote::sign(signer, checkpoint)),
    );
    let heartbeat = Heartbeat {
        returned_challenge: poll_challenge(&mut node, NOW),
        vote_ids: vec![compute_vote_id(&checkpoint)],
        ..Heartbeat::default()
    };
    for peer in [1, 2].map(get_replica) {
        let response = Response::Checkpoints(votes.clone());
        node.handle_message(NOW, peer, Message::Response(response));
        node.handle_message(NOW, peer, Message::Heartbeat(heartbeat.clone()));
    }
    assert_eq!(node.pipeline.checkpoints.certified, Some(checkpoint));
}

#[test]
fn finality_vote_is_held_after_certificates_with_an_unknown_key() {
    let mut node = start_node_with_failed_certificates();
    let statement = Statement::Finalize(create_batch(FUTURE_PERIOD));
    let vote = Vote::sign(&create_identities()[1], statement);
    node.handle_message(NOW, vote.signer, Message::Finalize(vote));
    assert!(node.finality.has_vote(vote.signer, &statement));
}

#[test]
fn certificate_with_known_keys_is_verified_after_certificates_with_an_unknown_key() {
    let mut node = start_node_with_failed_certificates();
    let response = create_response(&create_identities(), [1]);
    node.handle_message(NOW, get_replica(1), response);
    assert_eq!(node.get_status(NOW).final_height, 1);
}

/// A valid certificate has no effect only if it is dropped without a verification.
#[test]
fn certificates_above_the_known_key_tick_are_rate_limited_per_peer() {
    for (peer_index, delay, expected) in
        [(1, 0, 0), (3, 0, FUTURE_PERIOD), (1, SECOND, FUTURE_PERIOD)]
    {
        let mut node = start_node_with_failed_certificates();
        let response = create_response(&create_identities(), [FUTURE_PERIOD]);
        node.handle_message(NOW + delay, get_replica(peer_index), response);
        assert_eq!(node.get_status(NOW + delay).final_height, expected);
    }
}
