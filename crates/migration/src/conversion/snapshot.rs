//! Converts the state of the movement-authority rules.

use super::transcode_value;
use crate::ReleasedState;
use crate::authority::BlockRecord;
use vumara_authority::{self as current, BlockId, DispatcherId, RestrictionId, TrainId};

fn convert_list<Released, Current>(
    list: Vec<Released>,
    convert: impl FnMut(Released) -> Current,
) -> Vec<Current> {
    list.into_iter().map(convert).collect()
}

impl ReleasedState {
    /// Describes the state of the rules in the current types. It takes linear time.
    pub fn convert_snapshot(&self) -> current::Snapshot {
        let snapshot = self.authority.export();
        current::Snapshot {
            batch_time_ms: snapshot.batch_time_ms,
            counted_time_ms: snapshot.counted_time_ms,
            blocks: convert_list(snapshot.blocks, |record| match record {
                BlockRecord::Silent => current::BlockRecord::Silent,
                BlockRecord::Clear { age_ms } => current::BlockRecord::Clear { age_ms },
                BlockRecord::Occupied => current::BlockRecord::Occupied,
                BlockRecord::Disturbed => current::BlockRecord::Disturbed,
            }),
            releases: convert_list(snapshot.releases, |release| current::Release {
                block: release.block,
                released_at_ms: release.released_at_ms,
            }),
            trains: transcode_value(&snapshot.trains),
            restrictions: convert_list(snapshot.restrictions, |record| {
                current::RestrictionRecord {
                    id: RestrictionId(record.id.0),
                    owner: DispatcherId(record.owner.0),
                    restriction: transcode_value(&record.restriction),
                }
            }),
            proposals: transcode_value(&snapshot.proposals),
            passages: transcode_value(&snapshot.passages),
            names: convert_list(snapshot.names, |record| current::NameRecord {
                train: TrainId(record.train.0),
                name: record.name,
            }),
            reasons: convert_list(snapshot.reasons, |record| current::ReasonRecord {
                id: RestrictionId(record.id.0),
                reason: record.reason,
            }),
        }
    }

    /// Returns each withheld block with its train, which may still hold it.
    pub fn list_withheld_blocks(&self) -> Vec<(BlockId, TrainId)> {
        Vec::from_iter(
            (self.iter_withheld_blocks()).map(|(block, train)| (block, TrainId(train.0))),
        )
    }
}
