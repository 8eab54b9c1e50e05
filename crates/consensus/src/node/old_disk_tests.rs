//! A reachable peer exposes an old disk of replica 0, however it has received the missing vote.

use crate::message::Message;
use crate::test_support::{create_identities, get_replica, start_node};
use crate::timing::FIRST_TICK;
use crate::{Action, LogRecord, Node, Phase, Settings, StartState};
use std::sync::Arc;
use vumara_protocol::{Claim, ReplicaMask, TickStatement};

fn sign_vote(tick: u64) -> Arc<TickStatement> {
    let claim = Claim::Votes {
        ballot: 1,
        yes: ReplicaMask::default(),
        no: ReplicaMask::ALL,
    };
    TickStatement::sign(&create_identities()[0], tick, claim).into()
}

fn forward_messages(sender: &mut Node, recipient: &mut Node) {
    for action in sender.poll(0) {
        if let Action::Send {
            recipients,
            message,
        } = action
            && recipients.contains(recipient.identity.replica)
        {
            recipient.handle_message(0, sender.identity.replica, message);
        }
    }
}

#[test]
fn peer_exposes_an_unlogged_vote_that_overtook_a_logged_one() {
    let votes = [FIRST_TICK, FIRST_TICK + 1, FIRST_TICK + 2].map(sign_vote);
    for (logged_count, expected) in [(2, Phase::HistoryLost), (3, Phase::Starting)] {
        let start = StartState {
            upgrade: Default::default(),
            has_version_1_genesis: false,
            snapshot: None,
            older_snapshots: Vec::new(),
            records: Vec::new(),
            restart_nonce: 2,
            wall_clock_ms: 0,
        };
        let mut peer = Node::new(create_identities().remove(1), Settings::default(), start, 0);
        for index in [0, 2, 1] {
            let message = Message::Statements(vec![votes[index].clone()]);
            peer.handle_message(0, get_replica(0), message);
        }
        let mut node = start_node(vec![LogRecord::Statements(votes[..logged_count].to_vec())]);
        forward_messages(&mut node, &mut peer);
        forward_messages(&mut peer, &mut node);
        let _ = node.poll(0);
        assert_eq!(node.get_status(0).phase, expected);
    }
}
