//! What inputs that name a retired block do.

use vumara_authority::{
    BlockId, Command, CommandRefusal, CommandReply, Device, Layout, MAX_RESTRICTION_BLOCK_COUNT,
    Request, Restriction, SegmentId,
};
use vumara_layout::{Succession, list_removed_blocks, list_successors};

/// No layout has this segment.
const UNKNOWN_SEGMENT: SegmentId = SegmentId(u32::MAX);

/// Keeps retired blocks out of the movement-authority rules, which do not know the concept.
#[derive(Default)]
pub(super) struct RetiredTrack {
    /// By segment, and by block. Both are empty if no block is retired.
    segment_flags: Vec<bool>,
    block_flags: Vec<bool>,
}

impl RetiredTrack {
    pub(super) fn new(layout: &Layout) -> Self {
        let block_flags: Vec<_> = layout
            .blocks()
            .map(|block| layout.is_retired(block))
            .collect();
        if !block_flags.contains(&true) {
            return Self::default();
        }
        let is_retired = |segment| block_flags[layout.segment_block(segment).index()];
        Self {
            segment_flags: layout.segments().map(is_retired).collect(),
            block_flags,
        }
    }

    /// Replaces the retired segments of `request`, so that the rules refuse it with `UnknownSegment`.
    #[inline]
    pub(super) fn hide_segments(&self, request: &mut Request) {
        let (Request::Register { path } | Request::Move { path, .. }) = request;
        if !self.segment_flags.is_empty() {
            let is_retired =
                |it: &&mut SegmentId| self.segment_flags.get(it.index()) == Some(&true);
            (path.iter_mut().filter(is_retired)).for_each(|segment| *segment = UNKNOWN_SEGMENT);
        }
    }

    #[inline]
    pub(super) fn is_retired(&self, block: BlockId) -> bool {
        self.block_flags.get(block.index()) == Some(&true)
    }

    /// Makes a valid stop order cover the live track that has replaced its retired blocks, so that
    /// it takes effect whatever layout its console has. It stays as it is if no live block remains.
    /// Returns the blocks whose track it may no longer cover.
    pub(super) fn redirect_stop_order(
        &self,
        command: &mut Command,
        successions: &[Succession],
    ) -> Vec<BlockId> {
        let (Command::Impose { restriction, .. } | Command::ImposeWithReason { restriction, .. }) =
            command
        else {
            return Vec::new();
        };
        let Restriction::StopBlocks { blocks } = restriction else {
            return Vec::new();
        };
        let is_retired = |block| self.is_retired(block);
        if !blocks.iter().copied().any(is_retired)
            || blocks.len() > MAX_RESTRICTION_BLOCK_COUNT
            || !blocks.is_sorted_by(|first, second| first < second)
        {
            return Vec::new();
        }
        let removed_blocks = list_removed_blocks(blocks, successions, is_retired);
        let successors = list_successors(blocks, successions, is_retired);
        if !successors.is_empty() {
            *blocks = successors;
        }
        removed_blocks
    }

    /// A console with an old layout must not believe that `command` applies to live track.
    pub(super) fn find_refusal(&self, command: &Command) -> Option<CommandRefusal> {
        let blocks = match command {
            Command::Impose { restriction, .. } | Command::ImposeWithReason { restriction, .. } => {
                match restriction {
                    Restriction::Closure { blocks }
                    | Restriction::StopBlocks { blocks }
                    | Restriction::SpeedLimit { blocks, .. } => &blocks[..],
                    Restriction::StopTrain { .. } | Restriction::StopAll => return None,
                }
            }
            Command::PermitOnSight { blocks, .. } | Command::PermitPassage { blocks, .. } => blocks,
            Command::ShowBlock { block } => std::slice::from_ref(block),
            &Command::RevokeKeys {
                device: Device::Sensor(block),
            } => {
                return self
                    .is_retired(block)
                    .then_some(CommandRefusal::UnknownDevice);
            }
            _ => return None,
        };
        (blocks.iter().copied())
            .find(|&block| self.is_retired(block))
            .map(|block| CommandRefusal::UnknownBlock { block })
    }
}

/// Tells the sender of an imposed stop order about its `removed_blocks`, if there are any.
pub(super) fn report_removed_blocks(reply: &mut CommandReply, removed_blocks: Vec<BlockId>) {
    if let CommandReply::Imposed(summary) = *reply
        && !removed_blocks.is_empty()
    {
        *reply = CommandReply::PartlyImposed {
            summary,
            removed_blocks,
        };
    }
}
