//! The verifications and the memory that the statements of liars can cause at replica 0.

use crate::message::{Heartbeat, MAX_STATEMENTS_PER_MESSAGE, Message};
use crate::test_support::{create_identities, get_replica, poll_challenge, start_node};
use crate::timing::{FIRST_TICK, HEARTBEAT_INTERVAL, MAX_OPEN_TICKS};
use crate::{Micros, Node};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use vumara_protocol::{
    Claim, Cluster, Digest, Identity, REPLICA_COUNT, ReplicaMask, SignedMessage, TickStatement,
    Verifier,
};

const NOW: Micros = HEARTBEAT_INTERVAL;

struct CountingVerifier(Arc<dyn Verifier>, Arc<AtomicUsize>);

impl Verifier for CountingVerifier {
    fn verify_signatures(&self, items: &[SignedMessage<'_>]) -> bool {
        self.1.fetch_add(items.len(), Ordering::Relaxed);
        self.0.verify_signatures(items)
    }
}

/// Returns `claim` in the name of `signer_index`, with the signature of `liar`.
fn forge_claim(
    liar: &Identity,
    signer_index: usize,
    tick: u64,
    claim: Claim,
) -> Arc<TickStatement> {
    Arc::new(TickStatement {
        signer: get_replica(signer_index),
        ..TickStatement::sign(liar, tick, claim)
    })
}

fn create_echo(index: u8) -> Claim {
    Claim::from_digests([Some(Digest([index; 32])); REPLICA_COUNT])
}

/// Returns how many statements about the first tick are verified, and how many are authentic.
fn count_statements(node: &Node) -> [usize; 2] {
    node.ticks.get_tick(FIRST_TICK).unwrap().count_statements()
}

#[test]
fn forged_votes_in_many_ticks_cost_one_batch() {
    let (mut node, liar) = (start_node(Vec::new()), &create_identities()[6]);
    let count = Arc::new(AtomicUsize::new(0));
    let cluster = Cluster::clone(&node.identity.cluster);
    let verifier = Arc::new(CountingVerifier(cluster.verifier.clone(), count.clone()));
    node.identity.cluster = Arc::new(Cluster {
        verifier,
        ..cluster
    });
    for tick in FIRST_TICK..FIRST_TICK + 16 {
        let (yes, no) = (ReplicaMask::default(), ReplicaMask::ALL);
        let votes = (1..=51).flat_map(|ballot| {
            (1..=5)
                .map(move |index| forge_claim(liar, index, tick, Claim::Votes { ballot, yes, no }))
        });
        node.handle_message(NOW, liar.replica, Message::Statements(votes.collect()));
    }
    drop(node.poll(NOW));
    assert_eq!(node.peers[liar.replica].violation_count, 1);
    let count = count.load(Ordering::Relaxed);
    assert!(count <= 64, "count={count}");
}

/// The echoes of the liars are valid, and may come from another sender than the forged ones.
#[test]
fn echoes_whose_notarization_is_forged_are_not_kept() {
    let identities = create_identities();
    for sender_indices in [[6, 6], [5, 6]] {
        let mut node = start_node(Vec::new());
        for (sender_index, signer_indices) in sender_indices.into_iter().zip([[5, 6], [1, 2]]) {
            let echoes = signer_indices.map(|signer_index| {
                let liar = &identities[signer_index.max(5)];
                forge_claim(liar, signer_index, FIRST_TICK, create_echo(0))
            });
            let message = Message::Statements(echoes.into());
            node.handle_message(NOW, get_replica(sender_index), message);
        }
        drop(node.poll(NOW));
        assert_eq!(node.peers[get_replica(6)].violation_count, 1);
        assert_eq!(count_statements(&node)[0], 0);
    }
}

#[test]
fn distinct_echoes_of_a_liar_are_limited_before_and_after_a_step() {
    let (mut node, liar) = (start_node(Vec::new()), &create_identities()[6]);
    let echoes = (0..=u8::MAX).map(|index| forge_claim(liar, 6, FIRST_TICK, create_echo(index)));
    let echoes = echoes.take(MAX_STATEMENTS_PER_MESSAGE).collect();
    node.handle_message(NOW, liar.replica, Message::Statements(echoes));
    assert_eq!(count_statements(&node)[1], 49);
    drop(node.poll(NOW));
    assert_eq!(count_statements(&node)[1], 3);
}

/// A backlog can hold the heartbeats of 3 replicas that lied one after another.
#[test]
fn heartbeats_without_a_recent_challenge_open_no_ticks() {
    let applied_tick = FIRST_TICK + 1_000;
    for (is_recent, expected) in [(false, FIRST_TICK - 1), (true, applied_tick)] {
        let mut node = start_node(Vec::new());
        let heartbeat = Heartbeat {
            applied_tick,
            returned_challenge: poll_challenge(&mut node, NOW) ^ u64::from(!is_recent),
            ..Heartbeat::default()
        };
        for peer in [1, 2, 3].map(get_replica) {
            node.handle_message(NOW, peer, Message::Heartbeat(heartbeat.clone()));
        }
        drop(node.poll(NOW));
        assert_eq!(
            node.participation.get_max_open_tick(),
            expected + MAX_OPEN_TICKS
        );
    }
}
