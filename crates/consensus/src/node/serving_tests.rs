//! How much data a peer can draw. The roster is small, so the minimum rates apply.

use crate::message::{Heartbeat, Message, Request, Response};
use crate::test_support::{create_identities, get_replica};
use crate::{Action, MILLISECOND, Micros, Node, SECOND, Settings, StartState};
use std::ops::Range;
use std::sync::Arc;
use vumara_protocol::{BatchId, CHUNK_BYTES, SnapshotImage};

const MEBIBYTE: f64 = (1 << 20) as f64;
/// A chunk, and the fixed cost of its request.
const CHUNK_COST_BYTES: usize = CHUNK_BYTES + (1 << 10);

/// Replica 0, and a request for a whole chunk of its snapshot.
struct Server {
    node: Node,
    request: Request,
}

impl Server {
    fn start(settings: Settings) -> Self {
        Self::start_with_snapshot(settings, CHUNK_BYTES)
    }

    fn start_with_snapshot(settings: Settings, byte_count: usize) -> Self {
        let image = SnapshotImage::new(BatchId::default(), vec![0; byte_count]);
        let root = image.checkpoint.root;
        let start = StartState {
            upgrade: Default::default(),
            has_version_1_genesis: false,
            snapshot: Some(Arc::new(image)),
            records: Vec::new(),
            older_snapshots: Vec::new(),
            restart_nonce: 1,
            wall_clock_ms: 0,
        };
        Self {
            node: Node::new(create_identities().remove(0), settings, start, 0),
            request: Request::Chunk { root, index: 0 },
        }
    }

    /// Sends `request_count` requests at `now`, and returns the numbers of chunks and of refusals.
    fn count_responses(
        &mut self,
        now: Micros,
        peer_index: usize,
        request_count: usize,
    ) -> (usize, usize) {
        let peer = get_replica(peer_index);
        for _ in 0..request_count {
            (self.node).handle_message(now, peer, Message::Request(self.request.clone()));
        }
        let (mut chunk_count, mut refusal_count) = (0, 0);
        for action in self.node.poll(now) {
            if let Action::Send {
                message: Message::Response(Response::Chunk { bytes, .. }),
                ..
            } = action
            {
                chunk_count += usize::from(!bytes.is_empty());
                refusal_count += usize::from(bytes.is_empty());
            }
        }
        (chunk_count, refusal_count)
    }

    /// Asserts the cost of what peer 1 is served if it sends one request per millisecond of `period`.
    #[track_caller]
    fn assert_served(&mut self, period: Range<Micros>, expected_mebibytes: f64) {
        let chunk_count: usize = (period.step_by(MILLISECOND as usize))
            .map(|now| self.count_responses(now, 1, 1).0)
            .sum();
        let served_mebibytes = (chunk_count * CHUNK_COST_BYTES) as f64 / MEBIBYTE;
        assert!(
            (served_mebibytes - expected_mebibytes).abs() < 0.25,
            "served_mebibytes={served_mebibytes} expected_mebibytes={expected_mebibytes}"
        );
    }
}

#[test]
fn a_peer_draws_the_peak_rate_until_the_burst_is_spent_and_then_the_sustained_rate() {
    let mut server = Server::start(Settings::default());
    server.assert_served(0..SECOND, 12.25);
    // With the first second, that is the burst of 16 MiB and 4 s at 2 MiB/s.
    server.assert_served(SECOND..4 * SECOND, 11.75);
    server.assert_served(4 * SECOND..8 * SECOND, 8.0);
}

/// Restrictions, changes and added devices enlarge the state beyond what the initial roster suggests.
#[test]
fn the_rates_follow_a_large_snapshot_up_to_serving_bytes_per_s() {
    let mut server = Server::start_with_snapshot(Settings::default(), 24 << 20);
    server.assert_served(0..2 * SECOND, 64.65);
    // With those 2 s, that is the burst of 64 MiB and 4 s at 8 MiB/s.
    server.assert_served(2 * SECOND..4 * SECOND, 31.35);
    server.assert_served(4 * SECOND..6 * SECOND, 16.0);
}

#[test]
fn the_burst_returns_while_a_peer_requests_nothing() {
    let mut server = Server::start(Settings::default());
    server.assert_served(0..4 * SECOND, 24.0);
    server.assert_served(12 * SECOND..13 * SECOND, 12.25);
}

#[test]
fn serving_bytes_per_s_lowers_the_peak_rate() {
    let mut server = Server::start(Settings {
        serving_bytes_per_s: 2 << 20,
        ..Settings::default()
    });
    server.assert_served(0..SECOND, 2.0);
}

#[test]
fn a_spent_budget_is_not_renewed_by_a_restart_and_does_not_affect_other_peers() {
    let mut server = Server::start(Settings::default());
    server.assert_served(0..4 * SECOND, 24.0);
    assert_eq!(server.count_responses(4 * SECOND, 2, 2), (2, 0));
    let heartbeat = Message::Heartbeat(Heartbeat {
        restart_nonce: Some(1),
        ..Heartbeat::default()
    });
    (server.node).handle_message(4 * SECOND, get_replica(1), heartbeat);
    server.assert_served(4 * SECOND..5 * SECOND, 2.0);
}

#[test]
fn requests_over_the_budget_get_a_limited_number_of_refusals() {
    let mut server = Server::start(Settings::default());
    // Each budget admits one more than its burst: 20 ms of the peak rate, and 512 KiB at 128 bytes a refusal.
    assert_eq!(server.count_responses(SECOND, 1, 10_000), (4, 4_099));
}
