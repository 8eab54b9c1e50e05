//! Rule 23: the blocks on which an earlier process of a train may still rely.
//!
//! A process learns late, or never, that another has opened a session, and no replica can tell which
//! of the two runs the train. Its permission covers only blocks that the train holds at that open,
//! and rests on a request that was sent before it. So the train remains the holder of those blocks,
//! whatever its later sessions release, until every such permission has lapsed and the train has
//! braked: for as long as a removal waits. As after a release (rule 8), no `Clear` from before that
//! time may then count.

use super::ReleasedState;
use super::clock::{convert_report_age, convert_withholding_wait};
use crate::authority::{
    AuthorityEnd, BlockId, Command, CommandReply, Configuration, DispatcherId, HeldBlock, Layout,
    MAX_PATH_LENGTH, Obstacle, Outcome, Parameters, Report, Request, RequestRefusal, Restriction,
    RestrictionKind, RestrictionSummary, SegmentId, Snapshot, TrainId, TrainReply,
};
use crate::rules::State;
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use vumara_protocol::DeviceClass;

/// The first block of a request that is withheld for another train, or in another position.
#[derive(Clone, Copy)]
pub struct Conflict {
    index: usize,
    block: BlockId,
    holder: TrainId,
}

/// Why one block is withheld.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Withholding {
    pub train: TrainId,
    /// The way through the block on which the earlier process relies.
    pub segment: SegmentId,
    /// The logical time of the first step at or after the open. The end follows from the current
    /// parameters, as that of a removal's wait does.
    pub start_ms: u64,
}

impl Withholding {
    /// Returns whether `train` may take `segment`, which is in the withheld block.
    fn admits_segment(&self, layout: &Layout, train: TrainId, segment: SegmentId) -> bool {
        train == self.train && [segment, layout.segment_reverse(segment)].contains(&self.segment)
    }
}

/// Part of the replicated state. The movement-authority implementations do not know sessions.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct WithheldBlocks {
    /// By block.
    pub entries: BTreeMap<u32, Withholding>,
    /// A lower bound on their start times, which only saves look-ups.
    #[borsh(skip)]
    min_start_ms: u64,
}

fn is_valid_path(layout: &Layout, path: &[SegmentId]) -> bool {
    let get_block = |&segment: &SegmentId| layout.segment_block(segment);
    path.len() <= MAX_PATH_LENGTH
        && path.iter().all(|&it| layout.contains_segment(it))
        && (1..path.len()).all(|index| {
            layout.segment_entry(path[index]) == layout.segment_exit(path[index - 1])
                && !(path[..index].iter()).any(|it| get_block(it) == get_block(&path[index]))
        })
}

impl WithheldBlocks {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Checks decoded entries against `configuration`.
    pub fn validate(&self, configuration: &Configuration) -> Result<(), String> {
        let layout = &configuration.layout;
        for (&block, entry) in &self.entries {
            let is_valid = entry.train.0 < configuration.train_count
                && layout.contains_segment(entry.segment)
                && layout.segment_block(entry.segment).0 == block;
            if !is_valid {
                return Err(format!("withheld block={block} has an invalid {entry:?}"));
            }
        }
        Ok(())
    }

    /// Withholds the blocks of `path`, which `train` holds, from the step at `start_ms` on.
    pub fn withhold_path(
        &mut self,
        layout: &Layout,
        train: TrainId,
        path: impl Iterator<Item = SegmentId>,
        start_ms: u64,
    ) {
        self.min_start_ms = self.min_start_ms.min(start_ms);
        for segment in path {
            let entry = Withholding {
                train,
                segment,
                start_ms,
            };
            self.entries.insert(layout.segment_block(segment).0, entry);
        }
    }

    /// Frees each block for which one of `reports`, at `time_ms`, is dated after the wait.
    /// `parameters` are in real time.
    pub fn discard_reported(&mut self, reports: &[Report], time_ms: u64, parameters: &Parameters) {
        let wait_ms = convert_withholding_wait(parameters);
        if self.is_empty() || time_ms.saturating_sub(self.min_start_ms) <= wait_ms {
            return;
        }
        for report in reports.iter().filter(|it| it.timestamp_ms <= time_ms) {
            if let Entry::Occupied(entry) = self.entries.entry(report.block.0)
                && report.timestamp_ms.saturating_sub(entry.get().start_ms) > wait_ms
            {
                entry.remove();
            }
        }
    }

    /// Frees each block whose reports from within the wait have expired at `time_ms`. `parameters`
    /// are in real time.
    pub fn discard_expired(&mut self, time_ms: u64, parameters: &Parameters) {
        let limit_ms = convert_withholding_wait(parameters) + convert_report_age(parameters);
        (self.entries).retain(|_, entry| time_ms.saturating_sub(entry.start_ms) <= limit_ms);
        self.min_start_ms = (self.entries.values()).fold(u64::MAX, |min, it| min.min(it.start_ms));
    }

    /// Frees the blocks that a completed removal has released. It has outlasted every permission.
    pub fn discard_removed(&mut self, layout: &Layout, released: &[HeldBlock]) {
        for held in released {
            self.entries.remove(&layout.segment_block(held.segment).0);
        }
    }

    /// Returns the train for which `block` is withheld.
    pub fn find_holder(&self, block: BlockId) -> Option<TrainId> {
        self.entries.get(&block.0).map(|entry| entry.train)
    }

    /// Changes `request` so that the rules grant `train` no released block that is withheld for
    /// another train or in another position. Their reply must then go through [`Conflict::amend_reply`].
    pub fn restrict_request(
        &self,
        (layout, authority): (&Layout, &State),
        train: TrainId,
        request: &mut Request,
    ) -> Option<Conflict> {
        if self.is_empty() {
            return None;
        }
        let (Request::Register { path } | Request::Move { path, .. }) = &*request;
        let has_released = |holder: TrainId, block: BlockId| {
            let held_blocks = authority.describe_train(holder).authority;
            (held_blocks.iter()).all(|held| layout.segment_block(held.segment) != block)
        };
        let segments = path.iter().take_while(|&&it| layout.contains_segment(it));
        let conflict = segments.enumerate().find_map(|(index, &segment)| {
            let block = layout.segment_block(segment);
            let entry = self.entries.get(&block.0)?;
            (!entry.admits_segment(layout, train, segment)).then_some(Conflict {
                index,
                block,
                holder: entry.train,
            })
        })?;
        // In both cases the rules grant nothing from `conflict.index` on, and state the cause.
        if !has_released(conflict.holder, conflict.block) || !is_valid_path(layout, path) {
            return None;
        }
        match request {
            Request::Register { path } => path.clear(),
            Request::Move { marks, .. } => *marks &= (1 << conflict.index) - 1,
        }
        Some(conflict)
    }

    /// Counts withheld blocks as held in `reply`, which answers `command`.
    pub fn amend_command_reply(
        &self,
        authority: &mut State,
        (dispatcher, command): (DispatcherId, &Command),
        reply: &mut CommandReply,
    ) {
        let mut amend_summary = |summary: &mut RestrictionSummary| {
            let query = Command::ShowRestriction { id: summary.id };
            if summary.kind == RestrictionKind::Closure
                && summary.is_in_force
                && let CommandReply::Restriction {
                    restriction: Restriction::Closure { blocks },
                    ..
                } = authority.apply_command(dispatcher, 0, &query)
            {
                summary.is_in_force = blocks.iter().all(|&it| self.find_holder(it).is_none());
            }
        };
        match (command, reply) {
            _ if self.is_empty() => {}
            (&Command::ShowBlock { block }, CommandReply::Block { holder, .. }) => {
                *holder = holder.or(self.find_holder(block));
            }
            (_, CommandReply::Imposed(summary) | CommandReply::Restriction { summary, .. }) => {
                amend_summary(summary);
            }
            (_, CommandReply::Restrictions { entries, .. }) => {
                entries.iter_mut().for_each(amend_summary);
            }
            (_, CommandReply::Reasons { entries, .. }) => {
                (entries.iter_mut()).for_each(|entry| amend_summary(&mut entry.summary));
            }
            _ => {}
        }
    }
}

impl ReleasedState {
    /// Returns each block that rule 23 withholds, with its train, which may still hold it.
    pub(crate) fn iter_withheld_blocks(&self) -> impl Iterator<Item = (BlockId, TrainId)> {
        (self.withheld_blocks.entries.iter()).map(|(&block, it)| (BlockId(block), it.train))
    }

    /// Earlier rules recorded no open. So each train of `snapshot`, the current state, that has had
    /// another session counts as having opened its present one just before the step at `start_ms`.
    pub(super) fn withhold_after_upgrade(&mut self, snapshot: &Snapshot, start_ms: u64) {
        for (index, record) in (0..).zip(&snapshot.trains) {
            let device = self.get_roster().get_device_id(DeviceClass::Train(index));
            let session = device.map(|it| self.get_session(it));
            if session.map(|it| (it.last_input.generation, it.number())) > Some((0, 1)) {
                let (layout, path) = (&self.configuration.layout, record.path.iter().copied());
                (self.withheld_blocks).withhold_path(layout, TrainId(index), path, start_ms);
            }
        }
    }
}

impl Conflict {
    /// States the withheld block in the `reply` to the restricted `request`, unless another cause
    /// comes first.
    pub fn amend_reply(self, layout: &Layout, request: &Request, reply: &mut TrainReply) {
        let Self {
            index,
            block,
            holder,
        } = self;
        let (Request::Register { path } | Request::Move { path, .. }) = request;
        let is_earlier = |other: BlockId| {
            (path[..index].iter()).any(|&segment| layout.segment_block(segment) == other)
        };
        reply.outcome = match reply.outcome {
            Outcome::Refused(RequestRefusal::EmptyPath) => {
                Outcome::Refused(RequestRefusal::BlockHeld { block, holder })
            }
            Outcome::Accepted(AuthorityEnd::Obstructed {
                block: other,
                obstacle,
            }) if is_earlier(other)
                || (other == block && matches!(obstacle, Obstacle::Held { .. })) =>
            {
                return;
            }
            Outcome::Accepted(_) if reply.authority.len() <= index => {
                let obstacle = Obstacle::Held { holder };
                Outcome::Accepted(AuthorityEnd::Obstructed { block, obstacle })
            }
            _ => return,
        };
    }
}
