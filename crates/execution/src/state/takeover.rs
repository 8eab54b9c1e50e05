//! Rule 23: the blocks on which an earlier process of a train may still rely.
//!
//! A process learns late, or never, that another has opened a session, and no replica can tell which
//! of the two runs the train. Its permission covers only blocks that the train holds at that open,
//! and rests on a request that was sent before it. So the train remains the holder of those blocks,
//! whatever its later sessions release, until every such permission has lapsed. As after a release
//! (rule 8), no `Clear` from before that time may then count.

use super::StateMachine;
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use vumara_authority::{
    Authority, AuthorityEnd, BlockId, Command, CommandReply, Configuration, DispatcherId,
    HeldBlock, Layout, MAX_PATH_LENGTH, Obstacle, Outcome, Report, Request, RequestRefusal,
    Restriction, RestrictionKind, RestrictionSummary, SegmentId, TrainId, TrainReply,
};

/// The first block of a request that is withheld for another train.
#[derive(Clone, Copy)]
pub(super) struct Conflict {
    index: usize,
    block: BlockId,
    holder: TrainId,
}

/// Part of the replicated state. The movement-authority implementations do not know sessions.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct WithheldBlocks {
    /// By block: the train, and the logical time of the step at which its permission has lapsed.
    entries: BTreeMap<u32, (u32, u64)>,
    /// A lower bound on those times, which only saves look-ups.
    #[borsh(skip)]
    min_expiry_ms: u64,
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
    #[inline]
    pub(super) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Checks decoded entries against `configuration`.
    pub(super) fn validate(&self, configuration: &Configuration) -> Result<(), String> {
        for (block, (train, _)) in &self.entries {
            if *block >= configuration.layout.block_count() || *train >= configuration.train_count {
                return Err(format!(
                    "withheld block={block} or train={train} is unknown"
                ));
            }
        }
        Ok(())
    }

    /// Withholds the blocks in `reply`, which answers an open of `train`, until `expiry_ms`.
    pub(super) fn record_open(
        &mut self,
        layout: &Layout,
        train: TrainId,
        reply: &TrainReply,
        expiry_ms: u64,
    ) {
        self.min_expiry_ms = self.min_expiry_ms.min(expiry_ms);
        for held in &reply.authority {
            let block = layout.segment_block(held.segment);
            self.entries.insert(block.0, (train.0, expiry_ms));
        }
    }

    /// Frees each block for which one of `reports`, at `time_ms`, is dated after the lapse.
    #[inline]
    pub(super) fn discard_reported(&mut self, reports: &[Report], time_ms: u64) {
        if self.is_empty() || time_ms <= self.min_expiry_ms {
            return;
        }
        for report in reports.iter().filter(|it| it.timestamp_ms <= time_ms) {
            if let Entry::Occupied(entry) = self.entries.entry(report.block.0)
                && report.timestamp_ms > entry.get().1
            {
                entry.remove();
            }
        }
    }

    /// Frees each block whose reports from before the lapse have expired at `time_ms`.
    pub(super) fn discard_expired(&mut self, time_ms: u64, report_max_age_ms: u64) {
        (self.entries).retain(|_, entry| time_ms.saturating_sub(entry.1) <= report_max_age_ms);
        self.min_expiry_ms = (self.entries.values()).fold(u64::MAX, |min, entry| min.min(entry.1));
    }

    /// Frees the blocks that a completed removal has released. It has outlasted every permission.
    pub(super) fn discard_removed(&mut self, layout: &Layout, released: &[HeldBlock]) {
        for held in released {
            self.entries.remove(&layout.segment_block(held.segment).0);
        }
    }

    /// Returns the train for which `block` is withheld.
    pub(super) fn find_holder(&self, block: BlockId) -> Option<TrainId> {
        self.entries.get(&block.0).map(|entry| TrainId(entry.0))
    }

    /// Changes `request` so that the rules grant `train` no block that another train has released
    /// and that is withheld. Their reply must then go through [`Conflict::amend_reply`].
    #[inline]
    pub(super) fn restrict_request(
        &self,
        (layout, authority): (&Layout, &dyn Authority),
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
            let holder = self.find_holder(block).filter(|&holder| holder != train)?;
            Some(Conflict {
                index,
                block,
                holder,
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
    pub(super) fn amend_command_reply(
        &self,
        authority: &mut dyn Authority,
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

impl StateMachine {
    /// Returns each block that rule 23 withholds, with its train, which may still hold it.
    pub fn iter_withheld_blocks(&self) -> impl Iterator<Item = (BlockId, TrainId)> {
        (self.withheld_blocks.entries.iter()).map(|(&block, it)| (BlockId(block), TrainId(it.0)))
    }
}

impl Conflict {
    /// States the withheld block in the `reply` to the restricted `request`, unless another cause
    /// comes first.
    pub(super) fn amend_reply(self, layout: &Layout, request: &Request, reply: &mut TrainReply) {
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
