//! Converts the state of the movement-authority rules.

use super::successions::convert_replacements;
use super::transcode_value;
use crate::authority::BlockRecord;
use crate::replay::authority::{self as version_4, BlockId, DispatcherId, RestrictionId, TrainId};
use crate::state::ReleasedState;

fn convert_list<Released, Converted>(
    list: Vec<Released>,
    convert: impl FnMut(Released) -> Converted,
) -> Vec<Converted> {
    list.into_iter().map(convert).collect()
}

impl ReleasedState {
    /// Describes the state of the rules in the types of version 4. It takes linear time.
    pub fn convert_snapshot(&self) -> version_4::Snapshot {
        let mut snapshot = self.authority.export();
        // Version 2 left retired blocks in permits, and granted passages on them.
        let is_live = |block| !self.configuration.layout.is_retired(block);
        snapshot.passages.retain(|passage| is_live(passage.block));
        for record in &mut snapshot.trains {
            record.permit.retain(|&block| is_live(block));
        }
        let mut converted = version_4::Snapshot {
            batch_time_ms: snapshot.batch_time_ms,
            counted_time_ms: snapshot.counted_time_ms,
            blocks: convert_list(snapshot.blocks, |record| match record {
                BlockRecord::Silent => version_4::BlockRecord::Silent,
                BlockRecord::Clear { age_ms } => version_4::BlockRecord::Clear { age_ms },
                BlockRecord::Occupied => version_4::BlockRecord::Occupied,
                BlockRecord::Disturbed => version_4::BlockRecord::Disturbed,
            }),
            releases: convert_list(snapshot.releases, |release| version_4::Release {
                block: release.block,
                released_at_ms: release.released_at_ms,
            }),
            trains: transcode_value(&snapshot.trains),
            restrictions: convert_list(snapshot.restrictions, |record| {
                version_4::RestrictionRecord {
                    id: RestrictionId(record.id.0),
                    owner: DispatcherId(record.owner.0),
                    restriction: transcode_value(&record.restriction),
                    creation: Default::default(),
                }
            }),
            proposals: transcode_value(&snapshot.proposals),
            passages: transcode_value(&snapshot.passages),
            names: convert_list(snapshot.names, |record| version_4::NameRecord {
                train: TrainId(record.train.0),
                name: record.name,
            }),
            reasons: convert_list(snapshot.reasons, |record| version_4::ReasonRecord {
                id: RestrictionId(record.id.0),
                reason: record.reason,
            }),
            withholdings: self.convert_withholdings(snapshot.batch_time_ms),
            successions: self.convert_successions(),
            ..Default::default()
        };
        self.assign_serials(&mut converted);
        converted
    }

    /// A released withholding is dated at the step after its session opening, so none ends early.
    fn convert_withholdings(&self, time_ms: u64) -> Vec<version_4::Withholding> {
        let parameters = &self.configuration.parameters;
        let max_age_ms = parameters.removal_wait_ms
            + parameters.max_batch_step_ms
            + parameters.report_max_age_ms;
        let withholdings =
            self.withheld_blocks
                .entries
                .iter()
                .map(|(&block, entry)| version_4::Withholding {
                    block: BlockId(block),
                    train: TrainId(entry.train.0),
                    segment: entry.segment,
                    since_ms: entry.start_ms.min(time_ms),
                });
        Vec::from_iter(withholdings.filter(|it| time_ms - it.since_ms <= max_age_ms))
    }

    fn convert_successions(&self) -> Vec<version_4::Succession> {
        let layout = &self.configuration.layout;
        let retired_blocks = layout.blocks().filter(|&block| layout.is_retired(block));
        convert_replacements(
            &retired_blocks.collect(),
            &self.configurations.replacements().concat(),
        )
    }
}
