//! Keeps the snapshot that an observer downloads, however many checkpoints that takes.

use vumara_consensus::message::{Request, Response};
use vumara_consensus::timing::SERVING_GRACE;
use vumara_consensus::{Micros, Node};
use vumara_protocol::Digest;

/// The root of the one snapshot that is kept for all observers, and when it is released. A later
/// download cannot displace it, or two slow observers would restart each other's for ever.
#[derive(Default)]
pub(crate) struct ObserverTransfer(Option<(Digest, Micros)>);

impl ObserverTransfer {
    pub fn serve_request(&mut self, node: &mut Node, now: Micros, request: &Request) -> Response {
        let response = node.serve_request(request);
        if let Response::Chunk { root, bytes, .. } = &response
            && !bytes.is_empty()
            && (self.0).is_none_or(|(kept, released_at)| kept == *root || released_at <= now)
        {
            self.0 = Some((*root, now + SERVING_GRACE));
            node.retain_observer_snapshot(now, root);
        }
        response
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use vumara_consensus::{ExecutionEvent, Settings, StartState};
    use vumara_protocol::{BatchId, SnapshotImage};

    use super::*;
    use crate::test_support::create_identities;

    fn add_snapshot(node: &mut Node, now: Micros, height: u64) -> Request {
        let batch = BatchId {
            height,
            ..BatchId::default()
        };
        let image = Arc::new(SnapshotImage::new(batch, vec![height as u8]));
        let root = image.checkpoint.root;
        node.handle_execution_event(now, ExecutionEvent::SnapshotSynced(image));
        _ = node.poll(now);
        Request::Chunk { root, index: 0 }
    }

    #[test]
    fn a_slow_download_outlasts_later_checkpoints_and_downloads() {
        let start = StartState {
            upgrade: Default::default(),
            has_version_1_genesis: false,
            snapshot: None,
            records: Vec::new(),
            older_snapshots: Vec::new(),
            restart_nonce: 1,
            wall_clock_ms: 0,
        };
        let node = &mut Node::new(
            create_identities(0).remove(0),
            Settings::default(),
            start,
            0,
        );
        let mut transfer = ObserverTransfer::default();
        let mut is_served = |node: &mut Node, now, request: &Request| {
            let response = transfer.serve_request(node, now, request);
            matches!(response, Response::Chunk { bytes, .. } if !bytes.is_empty())
        };
        add_snapshot(node, 0, 1);
        let slow = add_snapshot(node, 0, 2);
        for height in 3..30 {
            let now = height * SERVING_GRACE / 2;
            let newest = add_snapshot(node, now, height);
            assert!(is_served(node, now, &slow), "height={height}");
            assert!(is_served(node, now, &newest), "height={height}");
        }
        let now = 20 * SERVING_GRACE;
        add_snapshot(node, now, 30);
        assert!(!is_served(node, now, &slow));
    }
}
