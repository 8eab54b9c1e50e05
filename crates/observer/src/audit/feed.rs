//! The changes of holdings, occupancy, switches and restrictions, as lines for other systems.

use anyhow::Result;
use serde::Serialize;
use vumara_authority::{
    BlockId, BlockRecord, Command, CommandReply, Layout, Restriction, RestrictionId,
    RestrictionKind, SensorState, TrainId,
};
use vumara_execution::{ExecutedBatch, StateMachine};
use vumara_protocol::BatchId;

use super::events::{EventDecoder, decode_report_state};
use super::{
    AuditLog, Event, EventDetail, EventFilter, Step, SwitchChange, get_restricted_blocks, is_fenced,
};
use crate::format_time;

/// The `version` of every line. Fields and kinds are added without raising it.
pub const FEED_VERSION: u32 = 1;

/// One line of `vumara audit export --follow`.
#[derive(Clone, Debug, Serialize)]
pub struct FeedLine {
    /// [`FEED_VERSION`].
    pub version: u32,
    /// The epoch of the batch.
    pub epoch: u32,
    /// The height of the batch.
    pub height: u64,
    /// The batch time, in RFC 3339.
    pub time: String,
    /// What has changed.
    #[serde(flatten)]
    pub change: FeedChange,
}

/// The part of a [`FeedLine`] that depends on its `kind`. Blocks are named as in the layout.
#[derive(Clone, Debug, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant documents its fields")]
pub enum FeedChange {
    /// Replaces all earlier lines: the lines that follow at this height describe the whole state.
    Reset,
    /// The train holds these blocks in addition.
    Grant { train: TrainId, blocks: Vec<String> },
    /// The train no longer holds these blocks.
    Release { train: TrainId, blocks: Vec<String> },
    /// A sensor has reported another state.
    Occupancy { block: String, state: SensorState },
    /// The sensor's `Clear` has expired, so the block's state is unknown until its next report.
    Silent { block: String },
    /// A switch was commanded, detected or clamped.
    Switch(SwitchChange),
    /// A restriction has begun.
    Imposed {
        id: RestrictionId,
        restriction: RestrictionKind,
        blocks: Vec<String>,
    },
    /// A restriction has ended.
    Lifted { id: RestrictionId },
    /// No further line has this height or a lower one.
    Progress,
}

/// Follows a replay, to tell what each batch changed.
pub(super) struct Feed<'a> {
    decoder: EventDecoder<'a>,
    /// By block: its newest report, if the feed knows one.
    sensor_states: Vec<Option<SensorState>>,
    /// By block whose reader may have a `Clear`: a batch time at or after that report.
    clear_times_ms: Vec<Option<u64>>,
}

fn list_names(layout: &Layout, blocks: impl IntoIterator<Item = BlockId>) -> Vec<String> {
    (blocks
        .into_iter()
        .map(|it| layout.block_name(it).to_owned()))
    .collect()
}

fn describe_restriction(layout: &Layout, id: RestrictionId, imposed: &Restriction) -> FeedChange {
    let blocks = get_restricted_blocks(imposed).iter().copied();
    FeedChange::Imposed {
        id,
        restriction: match *imposed {
            Restriction::Closure { .. } => RestrictionKind::Closure,
            Restriction::StopBlocks { .. } => RestrictionKind::StopBlocks,
            Restriction::StopTrain { train } => RestrictionKind::StopTrain { train },
            Restriction::StopAll => RestrictionKind::StopAll,
            Restriction::SpeedLimit { speed_kmh, .. } => RestrictionKind::SpeedLimit { speed_kmh },
        },
        blocks: list_names(layout, blocks.filter(|&block| !layout.is_retired(block))),
    }
}

impl FeedLine {
    pub(super) fn new(epoch: u32, batch: BatchId, change: FeedChange) -> Self {
        Self {
            version: FEED_VERSION,
            epoch,
            height: batch.height,
            time: format_time(batch.time_ms),
            change,
        }
    }
}

impl<'a> Feed<'a> {
    pub(super) fn new(log: &'a AuditLog) -> Self {
        Self {
            decoder: EventDecoder::new(log, EventFilter::default()),
            sensor_states: Vec::new(),
            clear_times_ms: Vec::new(),
        }
    }

    /// Continues from `state`, and returns a reset with all of it.
    pub(super) fn describe_state(&mut self, state: &StateMachine) -> Result<Vec<FeedChange>> {
        self.decoder.decode_step(Step::Restored(state))?;
        let (snapshot, layout) = (state.export_snapshot()?, &state.configuration().layout);
        let get_state = |block: BlockId| match snapshot.blocks[block.index()] {
            BlockRecord::Clear { .. } => Some(SensorState::Clear),
            BlockRecord::Occupied => Some(SensorState::Occupied),
            BlockRecord::Disturbed if !is_fenced(&snapshot, block) => Some(SensorState::Disturbed),
            BlockRecord::Silent | BlockRecord::Disturbed => None,
        };
        self.sensor_states = layout.blocks().map(get_state).collect();
        let time_ms = state.last_batch().time_ms;
        self.clear_times_ms = Vec::from_iter(
            (self.sensor_states.iter())
                .map(|&it| (it == Some(SensorState::Clear)).then_some(time_ms)),
        );
        let mut changes = vec![FeedChange::Reset];
        changes.extend(layout.iter_live_blocks().filter_map(|block| {
            let state = self.sensor_states[block.index()]?;
            let block = layout.block_name(block).to_owned();
            Some(FeedChange::Occupancy { block, state })
        }));
        let switches = self.decoder.switches.describe_state(layout);
        changes.extend(switches.into_iter().map(FeedChange::Switch));
        changes.extend(
            (snapshot.restrictions.iter())
                .map(|record| describe_restriction(layout, record.id, &record.restriction)),
        );
        for (train, record) in (0..).map(TrainId).zip(&snapshot.trains) {
            let blocks = list_names(
                layout,
                record.path.iter().map(|&it| layout.segment_block(it)),
            );
            changes.extend((!blocks.is_empty()).then_some(FeedChange::Grant { train, blocks }));
        }
        Ok(changes)
    }

    /// Forgets what a reader that resumes after `state` may not have. Its last reset can be from any
    /// earlier height, and lacks the reports that had expired by then, and pending switch commands.
    pub(super) fn forget_unconfirmed_states(&mut self, state: &StateMachine) -> Result<()> {
        self.describe_state(state)?;
        // Rule 2.1 stores some `Clear` reports as `Disturbed`.
        for (index, record) in state.export_snapshot()?.blocks.iter().enumerate() {
            if *record == BlockRecord::Disturbed {
                self.sensor_states[index] = None;
                self.clear_times_ms[index] = Some(state.last_batch().time_ms);
            }
        }
        Ok(())
    }

    /// Returns a line for each `Clear` that has expired in `state`. The time is linear in the state.
    pub(super) fn describe_expiries(&mut self, state: &StateMachine) -> Result<Vec<FeedChange>> {
        let (snapshot, layout) = (state.export_snapshot()?, &state.configuration().layout);
        let max_age_ms = state.configuration().parameters.report_max_age_ms;
        let is_expired = |block: &BlockId| {
            let index = block.index();
            let expired =
                self.clear_times_ms[index].take_if(|time_ms| match snapshot.blocks[index] {
                    BlockRecord::Silent => true,
                    // A fence stores a `Clear` without its date.
                    BlockRecord::Disturbed => state.last_batch().time_ms > *time_ms + max_age_ms,
                    BlockRecord::Clear { .. } | BlockRecord::Occupied => false,
                });
            self.sensor_states[index].take_if(|_| expired.is_some());
            expired.is_some()
        };
        let names = list_names(layout, layout.iter_live_blocks().filter(is_expired));
        Ok(Vec::from_iter(
            names.into_iter().map(|block| FeedChange::Silent { block }),
        ))
    }

    /// Returns the changes of `executed`, which ran on `layout`.
    pub(super) fn describe_batch(
        &mut self,
        layout: &Layout,
        executed: &ExecutedBatch,
    ) -> Result<Vec<FeedChange>> {
        let mut changes = Vec::new();
        for (input, _) in executed.iter_acknowledgements() {
            let Some((block, state, was_occupied)) =
                decode_report_state(self.decoder.roster, input)
            else {
                continue;
            };
            self.clear_times_ms[block.index()] =
                (state == SensorState::Clear).then_some(executed.batch.time_ms);
            for state in was_occupied
                .then_some(SensorState::Occupied)
                .into_iter()
                .chain([state])
            {
                if self.sensor_states[block.index()].replace(state) != Some(state) {
                    let block = layout.block_name(block).to_owned();
                    changes.push(FeedChange::Occupancy { block, state });
                }
            }
        }
        for event in self.decoder.decode_step(Step::Executed(executed))? {
            self.add_changes(layout, event, &mut changes);
        }
        Ok(changes)
    }

    fn add_changes(&self, layout: &Layout, event: Event, changes: &mut Vec<FeedChange>) {
        changes.extend(event.switch_changes.into_iter().map(FeedChange::Switch));
        let train = match &event.detail {
            EventDetail::Request { train, .. } => *train,
            EventDetail::Command { command, reply, .. } => {
                match (command.split_serial().0, reply) {
                    (&Command::CompleteRemoval { train }, _) => train,
                    (&Command::Lift { id }, CommandReply::Applied) => {
                        return changes.push(FeedChange::Lifted { id });
                    }
                    (
                        Command::Impose { id, restriction }
                        | Command::ImposeWithReason {
                            id, restriction, ..
                        },
                        CommandReply::Imposed(_) | CommandReply::PartlyImposed { .. },
                    ) => {
                        let imposed = self.decoder.redirect_stop_order(restriction);
                        return changes.push(describe_restriction(layout, *id, &imposed));
                    }
                    _ => return,
                }
            }
            _ => return,
        };
        let (released, granted) = (event.released, event.granted);
        changes.extend((!released.is_empty()).then_some(FeedChange::Release {
            train,
            blocks: released,
        }));
        changes.extend((!granted.is_empty()).then_some(FeedChange::Grant {
            train,
            blocks: granted,
        }));
    }
}
