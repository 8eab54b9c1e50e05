//! What keeps a train standing, beyond the one obstacle that its reply names.

use vumara_authority::{
    BlockId, Layout, Restriction, RestrictionId, Snapshot, Ticket, TrainId, TrainReply,
};

use super::Frame;
use crate::dashboard::trains::Reason;

/// The lowest restriction of each kind that applies to each train and block.
pub struct RestrictionIndex {
    train_stops: Vec<Option<RestrictionId>>,
    block_stops: Vec<Option<RestrictionId>>,
    closures: Vec<Option<RestrictionId>>,
}

impl RestrictionIndex {
    pub fn new(layout: &Layout, snapshot: &Snapshot) -> Self {
        let by_block = vec![None; layout.block_count() as usize];
        let mut index = Self {
            train_stops: vec![None; snapshot.trains.len()],
            block_stops: by_block.clone(),
            closures: by_block,
        };
        for record in snapshot.restrictions.iter().rev() {
            let id = Some(record.id);
            match &record.restriction {
                Restriction::StopAll => index.train_stops.fill(id),
                Restriction::StopTrain { train } => index.train_stops[train.0 as usize] = id,
                Restriction::StopBlocks { blocks } => {
                    (blocks.iter()).for_each(|it| index.block_stops[it.index()] = id);
                }
                Restriction::Closure { blocks } => {
                    (blocks.iter()).for_each(|it| index.closures[it.index()] = id);
                }
                Restriction::SpeedLimit { .. } => {}
            }
        }
        index
    }
}

impl Frame {
    pub(super) fn find_block_stop(&self, block: BlockId) -> Option<RestrictionId> {
        self.restriction_index.block_stops[block.index()]
    }

    /// Returns a stop of `train`, or of a block that it holds, that its last `reply` lacks.
    pub(super) fn find_unreceived_stop(
        &self,
        train: TrainId,
        reply: Option<&TrainReply>,
    ) -> Option<RestrictionId> {
        let path = &self.snapshot.trains[train.0 as usize].path;
        if path.is_empty() || reply.is_some_and(|it| it.stop_order.is_some()) {
            return None;
        }
        let authority = reply.map_or(&[][..], |it| &it.authority);
        let mut unstopped = (path.iter()).filter(|&&segment| {
            !authority
                .iter()
                .any(|it| it.segment == segment && it.is_stopped)
        });
        self.restriction_index.train_stops[train.0 as usize].or_else(|| {
            unstopped.find_map(|&it| self.find_block_stop(self.layout.segment_block(it)))
        })
    }

    /// Returns the first block in `ticket` that a closure or a stop keeps its train from.
    pub(super) fn find_restricted_entry(&self, ticket: &Ticket) -> Option<Reason> {
        let find_restriction = |block: BlockId| {
            let passages = &self.snapshot.passages;
            let passage =
                passages.binary_search_by_key(&(ticket.train, block), |it| (it.train, it.block));
            let exempt_closure = passage.ok().and_then(|index| passages[index].closure);
            let restriction = (self.restriction_index.closures[block.index()])
                .filter(|&it| Some(it) != exempt_closure)
                .or(self.find_block_stop(block))?;
            Some(Reason::Closed { block, restriction })
        };
        self.iter_ticket_blocks(ticket).find_map(find_restriction)
    }

    /// Returns the first block in `ticket` whose holder stood in the `previous` frame.
    pub(super) fn find_standing_holder(&self, ticket: &Ticket, previous: &Self) -> Option<Reason> {
        self.iter_ticket_blocks(ticket).find_map(|block| {
            let holder = self.holders[block.index()]?.train;
            let state = previous.trains.get(holder.0 as usize)?.condition.state;
            (holder != ticket.train && state.is_standing())
                .then_some(Reason::Held { block, holder })
        })
    }

    fn iter_ticket_blocks(&self, ticket: &Ticket) -> impl Iterator<Item = BlockId> {
        (ticket.entries.iter()).map(|entry| self.layout.segment_block(entry.segment))
    }
}
