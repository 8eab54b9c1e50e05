//! Computes and commits the extension of an accepted `Move`, after its releases (rules 7, 25 and 26).

use vumara_authority::{AuthorityEnd, Obstacle, SegmentId, TrainId};

use crate::obstacles::TrainView;
use crate::queue::{Claimants, QueueView};
use crate::sensors::Reading;
use crate::state::State;
use crate::tickets::iter_awaited_blocks;

/// A `Move` whose `train` holds exactly a prefix of `path`.
pub struct AcceptedMove<'a> {
    pub train: TrainId,
    pub path: &'a [SegmentId],
    pub marks: u64,
    /// `k` in the rules.
    pub retained_count: usize,
}

/// What becomes of the requesting train's ticket, with the segments of its entries.
enum TicketUpdate<'a> {
    Keep,
    Delete,
    Renew(&'a [SegmentId]),
    Issue(&'a [SegmentId]),
}

pub struct Extension<'a> {
    pub end: AuthorityEnd,
    /// `e` in the rules.
    granted_count: usize,
    /// The number of the ticket that the request continues.
    continued_number: Option<u64>,
    /// The trains whose tickets claim the block in `end`.
    claimants: Claimants,
    ticket_update: TicketUpdate<'a>,
}

impl<'a> AcceptedMove<'a> {
    pub fn plan_extension(&self, state: &State, judged_at_ms: u64) -> Extension<'a> {
        let Self {
            train,
            path,
            retained_count,
            ..
        } = *self;
        let layout = &state.configuration.layout;
        let mut extension = Extension {
            end: AuthorityEnd::PathEnd,
            granted_count: retained_count,
            continued_number: None,
            claimants: Claimants::new(),
            ticket_update: TicketUpdate::Delete,
        };
        if let Some(order) = state.trains.get_record(train).yield_order
            && state.trains.holds_block(train, order.block)
        {
            let obstacle = Obstacle::Held {
                holder: TrainId::RECALL,
            };
            extension.end = AuthorityEnd::Obstructed {
                block: order.block,
                obstacle,
            };
            return extension;
        }
        let Some(&first_segment) = path.get(retained_count) else {
            return extension;
        };
        let first_block = layout.segment_block(first_segment);
        extension.continued_number = (state.tickets.find_ticket(train, state.time_ms))
            .filter(|ticket| iter_awaited_blocks(layout, ticket).next() == Some(first_block))
            .map(|ticket| ticket.number);

        let view = TrainView::new(state, train);
        let mut obstruction = (retained_count..path.len())
            .find_map(|index| Some((index, view.find_obstacle(path[index], judged_at_ms)?)));
        extension.granted_count =
            self.count_granted(obstruction.map_or(path.len(), |(index, _)| index));

        let mut queue = QueueView::new(state, train);
        let claim = (retained_count..extension.granted_count).find_map(|index| {
            let rank = self.compute_rank(state, extension.continued_number, index);
            let claimants = queue.list_claimants(layout.segment_block(path[index]), rank);
            Some((index, *claimants.first()?, claimants))
        });
        if let Some((index, holder, claimants)) = claim {
            obstruction = Some((index, Obstacle::Held { holder }));
            extension.granted_count = self.count_granted(index);
            extension.claimants = claimants;
        }

        if let Some((index, obstacle)) = obstruction {
            let block = layout.segment_block(path[index]);
            let is_request_stale = obstacle == Obstacle::Unknown
                && matches!(
                    state.sensors.read_block(block, state.time_ms),
                    Reading::Clear { .. }
                );
            extension.end = AuthorityEnd::Obstructed { block, obstacle };
            extension.ticket_update = self.plan_ticket(&extension, index, is_request_stale);
        } else if extension.granted_count < path.len() {
            extension.end = AuthorityEnd::Unmarked;
        }
        extension
    }

    /// `is_request_stale` says that the obstacle is `Unknown`, although its block is `Clear` at `T`.
    fn plan_ticket(
        &self,
        extension: &Extension,
        obstacle_index: usize,
        is_request_stale: bool,
    ) -> TicketUpdate<'a> {
        let Some(mark_index) =
            (obstacle_index..self.path.len()).find(|&index| self.is_marked(index))
        else {
            return TicketUpdate::Delete;
        };
        let segments = &self.path[extension.granted_count..=mark_index];
        let is_still_waiting =
            extension.continued_number.is_some() && extension.granted_count == self.retained_count;
        match (is_request_stale, is_still_waiting) {
            (true, true) => TicketUpdate::Keep,
            (true, false) => TicketUpdate::Delete,
            (false, true) => TicketUpdate::Renew(segments),
            (false, false) => TicketUpdate::Issue(segments),
        }
    }

    pub fn commit_extension(&self, state: &mut State, extension: &Extension) {
        let (train, time_ms) = (self.train, state.time_ms);
        let layout = &state.configuration.layout;
        state
            .trains
            .replace_path(train, &self.path[..extension.granted_count], time_ms);
        for index in self.retained_count..extension.granted_count {
            let block = layout.segment_block(self.path[index]);
            let rank = self.compute_rank(state, extension.continued_number, index);
            // This also writes to the train's own ticket, which a grant always deletes or replaces.
            state.tickets.record_grant(layout, block, rank, time_ms);
            state.trains.delete_orders_by_leader(train, block..=block);
        }
        for &claimant in &extension.claimants {
            state.tickets.record_claim(claimant, time_ms);
        }
        let tickets = &mut state.tickets;
        match extension.ticket_update {
            TicketUpdate::Keep => {}
            TicketUpdate::Delete => tickets.remove_ticket(layout, train),
            TicketUpdate::Renew(segments) => tickets.renew_ticket(layout, train, segments, time_ms),
            TicketUpdate::Issue(segments) => tickets.issue_ticket(layout, train, segments, time_ms),
        }
    }

    fn is_marked(&self, index: usize) -> bool {
        self.marks & (1 << index) != 0
    }

    /// Returns `e` for `b = obstacle_index`.
    fn count_granted(&self, obstacle_index: usize) -> usize {
        (self.retained_count..obstacle_index)
            .rfind(|&index| self.is_marked(index))
            .map_or(self.retained_count, |index| index + 1)
    }

    fn compute_rank(&self, state: &State, continued_number: Option<u64>, index: usize) -> u64 {
        continued_number
            .filter(|_| self.count_granted(index) == self.retained_count)
            .unwrap_or(state.tickets.get_ticket_count())
    }
}
