//! The disaster recoveries during a history.

use crate::{HistoryError, Micros};
use serde::{Deserialize, Serialize};
use std::io::ErrorKind;
use std::path::Path;
use vumara_authority::{BlockId, RestrictionId};
use vumara_protocol::{PublicKey, REPLICA_COUNT};

const FILE_NAME: &str = "recoveries.json";

/// What `vumara recover` stated about the epoch that it began.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Recovery {
    /// The new epoch.
    pub epoch: u32,
    /// Its replicas' initial keys.
    pub public_keys: [PublicKey; REPLICA_COUNT],
    /// The height of its genesis. Higher batches of earlier epochs are lost.
    pub last_kept_height: u64,
    /// If false, no answer may name a lost batch.
    pub may_have_lost_answers: bool,
    /// The `StopAll` that holds all trains.
    pub stop_order: RestrictionId,
    /// The `StopBlocks` restrictions of blocks that are held on sight, by descending identifier.
    pub on_sight_stops: Vec<(RestrictionId, Vec<BlockId>)>,
    /// If dispatchers whose inputs no stream records lifted `stop_order`: a time before the call
    /// that confirmed it. They must send nothing else.
    pub unrecorded_lift_us: Option<Micros>,
}

impl Recovery {
    /// Writes `recoveries` into the history's `directory`, in place of earlier ones.
    pub fn save_all(recoveries: &[Self], directory: &Path) -> Result<(), HistoryError> {
        let path = directory.join(FILE_NAME);
        let contents = serde_json::to_vec(recoveries).expect("a recovery contains no map");
        std::fs::write(&path, contents).map_err(HistoryError::from_io(&path))
    }

    /// Reads what [`Self::save_all`] wrote into `directory`, if anything.
    pub fn load_all(directory: &Path) -> Result<Vec<Self>, HistoryError> {
        let path = directory.join(FILE_NAME);
        match std::fs::read(&path) {
            Ok(contents) => serde_json::from_slice(&contents)
                .map_err(|error| HistoryError::from_reason(path.display(), error)),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            Err(error) => Err(HistoryError::from_io(&path)(error)),
        }
    }
}
