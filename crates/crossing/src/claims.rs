//! Decides how a train queues for a stretch. `journal/crossing.md` has the policies that failed.

use vumara_authority::{AuthorityEnd, BlockId, Obstacle, Outcome, Request, SegmentId};
use vumara_layout::NetworkSegment;

use crate::Planner;
use crate::stretch::Part;

/// What an area's newest reply says about its part of the stretch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum PartState {
    #[default]
    Obstructed,
    /// Another train holds a block. In a reply to an `Enter`, it may only have claimed it.
    Held,
    /// A train that asked later is in the way, first in `block`.
    Passing {
        block: BlockId,
    },
    /// Nothing is in the way, but a block waits for its sensor's report after a release, or the
    /// request has covered only the first blocks.
    NearlyReady,
    /// A train that asked earlier claims a block.
    Queued,
    Ready {
        is_claimed: bool,
    },
}

impl PartState {
    pub(crate) fn from_outcome(outcome: Outcome, is_claimed: bool) -> Self {
        match outcome {
            Outcome::Accepted(AuthorityEnd::Ready) => Self::Ready { is_claimed },
            Outcome::Accepted(AuthorityEnd::Due { block, obstacle }) => match obstacle {
                Obstacle::AwaitingClear => Self::NearlyReady,
                _ => Self::Passing { block },
            },
            Outcome::Accepted(AuthorityEnd::Queued { .. }) => Self::Queued,
            _ => match outcome.get_obstruction() {
                Some((_, Obstacle::Held { .. })) => Self::Held,
                _ => Self::Obstructed,
            },
        }
    }
}

impl Part {
    /// Returns whether the `Claim` or `Wait` of `request` covers the whole part.
    pub(crate) fn is_covered_by(&self, request: &Request) -> bool {
        let mark_index = request.get_marks().unwrap_or(0).trailing_zeros() as usize;
        request.get_path().get(mark_index) == self.segments.last()
    }
}

impl Planner {
    /// Returns the request for the only part of a stretch.
    ///
    /// A ticket behind a claim must be paused: its other blocks could delay a train that the claim
    /// waits for in another area. Only the reply to a `Claim` tells a claim from a holder.
    pub(crate) fn build_only_request(
        &self,
        part: &Part,
        is_renewal: bool,
        (path, marks): (Vec<SegmentId>, u64),
    ) -> Request {
        let state = self.get_area(part.area);
        let is_claim_due = match state.is_claiming() {
            true => state.unanswered_since_us.is_some(),
            false => is_renewal && !state.is_queueing(),
        };
        match state.part_state {
            PartState::Queued => Request::Wait { path, marks },
            PartState::Held if is_claim_due && part.segments.len() > 1 => {
                Request::Claim { path, marks }
            }
            _ => Request::Enter { path, marks },
        }
    }

    /// Returns the index in the path of the last segment that the train may claim of `own`, which is
    /// one of several parts.
    ///
    /// A claim must delay neither the trains that the train waits for, nor one that has won its queue.
    /// So it ends before the track by which they leave their area.
    pub(crate) fn find_claim_end(&self, own: &Part) -> Option<usize> {
        let own_state = self.get_area(own.area);
        let find_limit = |part: &Part| {
            let state = self.get_area(part.area);
            match state.part_state {
                PartState::Obstructed | PartState::Held if part != own => 0,
                PartState::Queued if state.rank <= own_state.rank => 0,
                PartState::Queued => part.indexes[0],
                PartState::Passing { block } => self.find_run_end(part, block),
                _ => usize::MAX,
            }
        };
        let limit = self.parts.iter().map(find_limit).min()?;
        let end = *own.indexes.iter().rfind(|&&index| index < limit)?;
        match own_state.part_state {
            // This claims nothing yet. A shorter one would hide the obstacle, and the area would then
            // take its train to be passing.
            PartState::Obstructed | PartState::Held => own.indexes.last().copied(),
            _ => Some(end),
        }
    }

    /// Returns the index at which the path next leaves the area of `part` after `block`.
    fn find_run_end(&self, part: &Part, block: BlockId) -> usize {
        let layout = &self.layouts[part.area.index()];
        let is_in_block =
            |&&index: &&usize| layout.segment_block(self.path[index].segment) == block;
        let index = *(part.indexes.iter().find(is_in_block)).unwrap_or(&part.indexes[0]);
        let is_in_area = |it: &&NetworkSegment| it.area == part.area;
        index + self.path[index..].iter().take_while(is_in_area).count()
    }
}
