//! Fetches a certified snapshot from several peers at once, and verifies each chunk.

use crate::Micros;
use crate::message::{Request, Response};
use crate::ranking::find_third_highest;
use crate::timing::{FETCH_TIMEOUT, HEARTBEAT_INTERVAL, SILENCE_TIMEOUT};
use vumara_protocol::{
    CHUNK_BYTES, Checkpoint, Digest, HashDomain, MAX_FAULTY_COUNT, REPLICA_COUNT, ReplicaId,
    ReplicaMask, SnapshotImage,
};

/// A chunk that one peer has not delivered after this long is also requested from another.
const HEDGE_DELAY: Micros = FETCH_TIMEOUT;
/// A request is taken to be lost after the first time, or up to the second from a peer that was late.
const REQUEST_TIMEOUTS: (Micros, Micros) = (SILENCE_TIMEOUT, 8 * SILENCE_TIMEOUT);
const MIN_WINDOW: usize = 2;
const MAX_WINDOW: usize = 16;

#[derive(Clone, Copy, Debug)]
enum ChunkState {
    /// May be requested from this time on.
    Needed(Micros),
    Verified,
}

#[derive(Debug, Default)]
struct Source {
    /// The requested chunk indexes, with the time of each request.
    outstanding: Vec<(u32, Micros)>,
    /// Grows with each prompt chunk, so that slow peers hold few chunks and slow links do not fill.
    window: usize,
    paused_until: Micros,
    /// Its refused and late chunks.
    failure_count: u32,
    /// Its responses that came after their timeout.
    expired_count: u32,
    /// The arrival of its last valid chunk.
    delivered_at: Option<Micros>,
}

impl Source {
    fn compute_timeout(&self) -> Micros {
        (REQUEST_TIMEOUTS.0 << self.expired_count.min(8)).min(REQUEST_TIMEOUTS.1)
    }
}

/// The transfer of one snapshot.
#[derive(Debug)]
pub struct SnapshotTransfer {
    image: SnapshotImage,
    /// Empty until the manifest is verified.
    chunks: Vec<ChunkState>,
    needed_count: usize,
    cursor: usize,
    sources: [Source; REPLICA_COUNT],
    manifest_due_at: Micros,
    /// The peers whose response is expected by then.
    asked: ReplicaMask,
    /// The peers that answered that they lack the snapshot, and have sent no part of it since.
    lacking: ReplicaMask,
    started_at: Micros,
    progressed_at: Micros,
}

impl SnapshotTransfer {
    /// Starts fetching `checkpoint`, which 3 replicas signed.
    pub fn new(now: Micros, checkpoint: Checkpoint) -> Self {
        Self {
            image: SnapshotImage {
                checkpoint,
                chunk_digests: Vec::new(),
                bytes: vec![0; checkpoint.byte_count as usize],
            },
            chunks: Vec::new(),
            needed_count: (checkpoint.byte_count as usize).div_ceil(CHUNK_BYTES),
            cursor: 0,
            sources: Default::default(),
            manifest_due_at: now,
            asked: ReplicaMask::default(),
            lacking: ReplicaMask::default(),
            started_at: now,
            progressed_at: now,
        }
    }

    /// The checkpoint being fetched.
    pub fn checkpoint(&self) -> Checkpoint {
        self.image.checkpoint
    }

    /// The time of the start, or of the last verified response.
    pub fn progressed_at(&self) -> Micros {
        self.progressed_at
    }

    /// Returns the latest time since which 3 peers, and so a correct one, have each sent a valid
    /// chunk, or else the time of the start.
    pub(crate) fn find_served_time(&self) -> Micros {
        find_third_highest(self.sources.iter().filter_map(|source| source.delivered_at))
            .unwrap_or(self.started_at)
    }

    /// Returns whether so many of the `source_count` replicas that could be asked lack the snapshot,
    /// that only faulty ones may be serving it.
    pub fn is_unavailable(&self, source_count: usize) -> bool {
        self.lacking.len() + MAX_FAULTY_COUNT >= source_count
    }

    /// Returns whether every chunk is verified.
    pub fn is_complete(&self) -> bool {
        self.needed_count == 0
    }

    /// Returns the snapshot, or `None` if it is incomplete.
    pub fn into_image(self) -> Option<SnapshotImage> {
        self.is_complete().then_some(self.image)
    }

    /// Returns the requests to send to `peers` now. Call it after each response, and every few
    /// milliseconds.
    pub fn poll_requests(&mut self, now: Micros, peers: ReplicaMask) -> Vec<(ReplicaId, Request)> {
        if self.chunks.is_empty() {
            if now >= self.manifest_due_at {
                (self.manifest_due_at, self.asked) =
                    (now + SILENCE_TIMEOUT, ReplicaMask::default());
            }
            let (new_peers, request) = (
                peers.difference(self.asked),
                Request::Manifest(self.checkpoint()),
            );
            self.asked = self.asked.union(peers);
            return new_peers
                .iter()
                .map(|peer| (peer, request.clone()))
                .collect();
        }
        let root = self.checkpoint().root;
        let mut requests = Vec::new();
        // The first peers take the last few chunks, so those that fail must not stay first.
        let mut peers: Vec<_> = peers.iter().collect();
        peers.sort_by_key(|peer| self.sources[peer.index()].failure_count);
        for peer in peers {
            let source = &mut self.sources[peer.index()];
            let timeout = source.compute_timeout();
            let outstanding_count = source.outstanding.len();
            source.outstanding.retain(|(_, time)| now < time + timeout);
            if source.outstanding.len() < outstanding_count {
                source.window = 0;
                source.failure_count = source.failure_count.saturating_add(1);
            }
            let mut indexes = (self.cursor..self.chunks.len()).chain(0..self.cursor);
            while now >= source.paused_until
                && source.outstanding.len() < source.window.max(MIN_WINDOW)
                && let Some(index) = indexes.find(|index| {
                    matches!(self.chunks[*index], ChunkState::Needed(due_at) if due_at <= now)
                        && !(source.outstanding.iter()).any(|(other, _)| *other as usize == *index)
                })
            {
                self.chunks[index] = ChunkState::Needed(now + HEDGE_DELAY);
                self.cursor = index + 1;
                let index = index as u32;
                source.outstanding.push((index, now));
                requests.push((peer, Request::Chunk { root, index }));
            }
        }
        requests
    }

    /// Handles a response of `peer`. Returns false if it is invalid, after which `peer` is not
    /// asked again.
    pub fn handle_response(&mut self, now: Micros, peer: ReplicaId, response: Response) -> bool {
        let expected_root = self.checkpoint().root;
        let is_valid = match response {
            Response::Manifest {
                root,
                chunk_digests,
            } if root == expected_root => self.handle_manifest(now, peer, chunk_digests),
            Response::Chunk { root, index, bytes } if root == expected_root => {
                self.handle_chunk(now, peer, index, &bytes)
            }
            _ => true,
        };
        if !is_valid {
            self.sources[peer.index()].paused_until = Micros::MAX;
        }
        is_valid
    }

    fn handle_manifest(
        &mut self,
        now: Micros,
        peer: ReplicaId,
        chunk_digests: Vec<Digest>,
    ) -> bool {
        if chunk_digests.is_empty() {
            self.record_lacking(now, peer);
            return true;
        }
        self.lacking.remove(peer);
        if !self.chunks.is_empty() {
            return true;
        }
        if chunk_digests.len() != self.needed_count
            || Checkpoint::compute_root(&chunk_digests) != self.checkpoint().root
        {
            return false;
        }
        self.chunks = vec![ChunkState::Needed(now); chunk_digests.len()];
        self.image.chunk_digests = chunk_digests;
        self.progressed_at = now;
        true
    }

    /// Takes the oldest request to `peer` as refused, because the response does not name its chunk.
    fn record_lacking(&mut self, now: Micros, peer: ReplicaId) {
        self.lacking.insert(peer);
        let outstanding = self.sources[peer.index()].outstanding.iter();
        if let Some(&(index, _)) = outstanding.min_by_key(|(_, requested_at)| *requested_at) {
            self.handle_chunk(now, peer, index, &[]);
        }
    }

    fn handle_chunk(&mut self, now: Micros, peer: ReplicaId, index: u32, bytes: &[u8]) -> bool {
        if !bytes.is_empty() {
            self.lacking.remove(peer);
        }
        let source = &mut self.sources[peer.index()];
        let position = (source.outstanding.iter()).position(|(other, _)| *other == index);
        let requested_at = position.map(|position| source.outstanding.swap_remove(position).1);
        source.expired_count = (source.expired_count).saturating_add(requested_at.is_none().into());
        // On a slow link every chunk arrives after its timeout, so those count too.
        let index = index as usize;
        if index >= self.chunks.len() || (requested_at.is_none() && bytes.is_empty()) {
            return true;
        }
        let start = index * CHUNK_BYTES;
        let end = self.image.bytes.len().min(start + CHUNK_BYTES);
        if matches!(self.chunks[index], ChunkState::Verified) {
            // Several peers are asked for a late chunk, and each one that sends it still serves.
            if bytes == &self.image.bytes[start..end] {
                source.delivered_at = Some(now);
            }
            return true;
        }
        let is_prompt =
            !bytes.is_empty() && requested_at.is_some_and(|time| now < time + HEDGE_DELAY);
        source.failure_count = source.failure_count.saturating_add((!is_prompt).into());
        // A full link makes several chunks late in a row, and halving for each would leave it idle.
        source.window = match (is_prompt, bytes.is_empty()) {
            (true, _) => (source.window + 1).clamp(MIN_WINDOW, MAX_WINDOW),
            (false, false) => source.window.saturating_sub(1),
            (false, true) => source.window / 2,
        };
        if bytes.len() != end - start
            || HashDomain::SNAPSHOT_CHUNK.hash_bytes(bytes) != self.image.chunk_digests[index]
        {
            self.chunks[index] = ChunkState::Needed(now);
            source.paused_until = source.paused_until.max(now + HEARTBEAT_INTERVAL);
            return bytes.is_empty();
        }
        self.image.bytes[start..end].copy_from_slice(bytes);
        self.chunks[index] = ChunkState::Verified;
        self.needed_count -= 1;
        source.delivered_at = Some(now);
        self.progressed_at = now;
        true
    }
}
