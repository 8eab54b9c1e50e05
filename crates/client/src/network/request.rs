//! What a train's application asks of a network, and why that can fail.

use std::io;

use vumara_authority::MAX_PATH_LENGTH;
use vumara_layout::{AreaId, LayoutError, Network, NetworkSegment};

use crate::ClientError;

/// Like [`vumara_authority::Request`], with a path through any areas.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum NetworkRequest {
    /// Asks for the blocks on which the train stands. Repeat it until every area of `path` holds them.
    Register {
        /// From the rear forward.
        path: Vec<NetworkSegment>,
    },
    /// Asks for `path`, and releases all other blocks. An empty one deregisters.
    Move {
        /// From the rear forward.
        path: Vec<NetworkSegment>,
        /// Bit `i` is set if the train may wait at the end of `path[i]`, also if it holds that already.
        marks: u64,
    },
}

/// Why a call of a network client failed.
#[derive(Debug, thiserror::Error)]
pub enum NetworkClientError {
    /// Nothing was sent.
    #[error("invalid path: {0}")]
    InvalidPath(#[from] LayoutError),
    /// The network has fewer areas.
    #[error("area={} is not in the network", .0.0)]
    UnknownArea(AreaId),
    /// Nothing was sent.
    #[error("area={area}: the train has no keys for it; append them to its key file")]
    MissingKeys {
        /// The area's name.
        area: String,
    },
    /// The keys of two areas are those of different trains.
    #[error("area={area}: the keys are those of train={train}, but expected train={expected}")]
    #[allow(missing_docs, reason = "the error message documents the fields")]
    DifferentTrains {
        area: String,
        train: u32,
        expected: u32,
    },
    /// One area's client failed.
    #[error("area={area}: {source}")]
    Area {
        /// The area's name.
        area: String,
        /// What a client of that area alone would have returned.
        source: ClientError,
    },
    /// The operating system refused a poll, a timer or a thread.
    #[error("the transport failed: {0}")]
    Io(#[from] io::Error),
}

impl NetworkRequest {
    /// Returns the path of either kind.
    pub fn get_path(&self) -> &[NetworkSegment] {
        let (Self::Register { path } | Self::Move { path, .. }) = self;
        path
    }

    /// No area can check where a path continues beyond its borders, so the permission depends on this.
    pub(super) fn check_path(&self, network: &Network) -> Result<(), LayoutError> {
        let path = self.get_path();
        let min_length = usize::from(matches!(self, Self::Register { .. }));
        if !(min_length..=MAX_PATH_LENGTH).contains(&path.len()) {
            let reason = format!("must be between {min_length} and {MAX_PATH_LENGTH}");
            return Err(LayoutError::new("path_length", path.len(), reason));
        }
        network.split_path(path)?;
        let blocks = Vec::from_iter(path.iter().map(|&it| network.segment_block(it)));
        match (1..path.len()).find(|&index| blocks[..index].contains(&blocks[index])) {
            Some(index) => {
                let reason = "is in the block of an earlier segment";
                Err(LayoutError::new(
                    format!("path[{index}]"),
                    path[index],
                    reason,
                ))
            }
            None => Ok(()),
        }
    }
}
