//! Computes and commits the extension of an accepted request, after its releases (rules 7, 25, 26
//! and 29).

use crate::replay::authority::{
    AuthorityEnd, BlockId, Obstacle, RECALL_HOLDER, SegmentId, TrainId, Version,
};

use super::borders::enters_area;
use super::obstacles::TrainView;
use super::queue::{Claimants, QueueView, compute_available_mask};
use super::sensors::Reading;
use super::state::State;
use super::switches::record_extension;
use super::tickets::iter_awaited_blocks;
use super::trains::list_blocks;

/// The variant of a request that has marks.
#[derive(Clone, Copy, PartialEq)]
pub enum MoveKind {
    Move,
    Enter,
    Claim,
    Wait,
}

/// A `Move` or a border request whose `train` holds exactly a prefix of `path`, which may be empty.
pub struct AcceptedMove<'a> {
    pub kind: MoveKind,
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
    end: AuthorityEnd,
    /// Whether `end` and `claimed_at_ms` also depend on the updated ticket (rule 29, step 3).
    is_ticket_evaluated: bool,
    /// `e` in the rules.
    granted_count: usize,
    /// The number of the ticket that the request continues.
    continued_number: Option<u64>,
    /// The trains whose tickets claim the block in `end`.
    claimants: Claimants,
    ticket_update: TicketUpdate<'a>,
}

impl<'a> AcceptedMove<'a> {
    /// Tests whether the train has run into `block`, which its yield order names (rule 26).
    pub fn has_run_into(&self, state: &State, block: BlockId) -> bool {
        if state.configuration.version == Version::V4 {
            let layout = &state.configuration.layout;
            let is_before_border = self.kind != MoveKind::Move
                && enters_area(layout, self.path[0])
                && state.sensors.is_clear(block, state.time_ms);
            return self.retained_count > 0
                && layout.segment_block(self.path[0]) == block
                && !is_before_border;
        }
        let blocks = list_blocks(
            &state.configuration.layout,
            &self.path[..self.retained_count],
        );
        let record = state.trains.get_record(self.train);
        let is_clear = |block| state.sensors.is_clear(block, state.time_ms);
        let shows_train = |&block: &BlockId| {
            state.sensors.read_block(block, state.time_ms) == Reading::Occupied
                && record.find_passage(block).is_none()
        };
        match blocks.iter().position(|&retained| retained == block) {
            None => false,
            Some(_) if is_clear(block) => false,
            Some(0) => true,
            Some(index) => !is_clear(blocks[index - 1]) && blocks[index..].iter().any(shows_train),
        }
    }

    /// Returns the retained block that the train's yield order names, or else the first misaligned one.
    fn find_recalled_block(&self, state: &State) -> Option<BlockId> {
        if let Some(order) = state.trains.get_record(self.train).yield_order
            && state.trains.holds_block(self.train, order.block)
        {
            return Some(order.block);
        }
        let retained = &self.path[..self.retained_count];
        (retained.iter().take_while(|_| {
            state.configuration.controls_switches && state.configuration.version >= Version::V5
        }))
        .find_map(|&segment| {
            let block = state.configuration.layout.segment_block(segment);
            let view = state.switches.find_controlled_segment(block, segment)?;
            (view.has_wrong_position(state.time_ms) && state.sensors.is_clear(block, state.time_ms))
                .then_some(block)
        })
    }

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
            is_ticket_evaluated: false,
            granted_count: retained_count,
            continued_number: None,
            claimants: Claimants::new(),
            ticket_update: TicketUpdate::Delete,
        };
        if let Some(block) = self.find_recalled_block(state) {
            let obstacle = Obstacle::Held {
                holder: RECALL_HOLDER,
            };
            extension.end = AuthorityEnd::Obstructed { block, obstacle };
            return extension;
        }
        let Some(&first_segment) = path.get(retained_count) else {
            return extension;
        };
        let first_block = layout.segment_block(first_segment);
        extension.continued_number = (state.tickets.find_ticket(train, state.time_ms))
            .filter(|ticket| iter_awaited_blocks(layout, ticket).next() == Some(first_block))
            .map(|ticket| ticket.number);

        match self.kind {
            MoveKind::Move | MoveKind::Enter => {
                self.plan_grant(state, judged_at_ms, &mut extension)
            }
            MoveKind::Claim | MoveKind::Wait => {
                self.plan_queueing(state, judged_at_ms, &mut extension)
            }
        }
        extension
    }

    /// Runs the steps of rule 7.
    fn plan_grant(&self, state: &State, judged_at_ms: u64, extension: &mut Extension<'a>) {
        let path_length = self.path.len();
        let mut obstruction = self.find_obstruction(state, judged_at_ms, path_length);
        extension.granted_count =
            self.count_granted(obstruction.map_or(path_length, |(index, _)| index));
        if let Some((index, obstacle, claimants)) =
            self.find_queued_block(state, extension.continued_number, extension.granted_count)
        {
            obstruction = Some((index, obstacle));
            extension.granted_count = self.count_granted(index);
            extension.claimants = claimants;
        }

        if let Some((index, obstacle)) = obstruction {
            let block = state.configuration.layout.segment_block(self.path[index]);
            extension.end = AuthorityEnd::Obstructed { block, obstacle };
            if let Some(mark_index) = self.find_mark(index) {
                extension.ticket_update = self.plan_ticket(state, extension, mark_index);
            }
        } else if extension.granted_count < path_length {
            extension.end = AuthorityEnd::Unmarked;
        }
    }

    /// Runs the steps of rule 29 for a `Claim` or `Wait` with `retained_count < path.len()`.
    fn plan_queueing(&self, state: &State, judged_at_ms: u64, extension: &mut Extension<'a>) {
        let Some(mark_index) = self.find_mark(self.retained_count) else {
            extension.end = AuthorityEnd::Unmarked;
            return;
        };
        let get_block = |index: usize| state.configuration.layout.segment_block(self.path[index]);
        if let Some((index, obstacle)) = self.find_obstruction(state, judged_at_ms, mark_index + 1)
        {
            let block = get_block(index);
            extension.end = AuthorityEnd::Obstructed { block, obstacle };
        } else if let Some((index, obstacle, claimants)) =
            self.find_queued_block(state, extension.continued_number, mark_index + 1)
        {
            let block = get_block(index);
            extension.end = AuthorityEnd::Queued { block, obstacle };
            extension.claimants = claimants;
        } else {
            extension.end = AuthorityEnd::Ready;
        }
        extension.ticket_update = self.plan_ticket(state, extension, mark_index);
        extension.is_ticket_evaluated = true;
    }

    /// Returns the lowest index in `retained_count..end_index` whose segment has an obstacle.
    fn find_obstruction(
        &self,
        state: &State,
        judged_at_ms: u64,
        end_index: usize,
    ) -> Option<(usize, Obstacle)> {
        let view = TrainView::new(state, self.train);
        (self.retained_count..end_index)
            .find_map(|index| Some((index, view.find_obstacle(self.path[index], judged_at_ms)?)))
    }

    /// Returns the lowest index in `retained_count..end_index` whose block is queued.
    fn find_queued_block(
        &self,
        state: &State,
        continued_number: Option<u64>,
        end_index: usize,
    ) -> Option<(usize, Obstacle, Claimants)> {
        let mut queue = QueueView::new(state, self.train);
        (self.retained_count..end_index).find_map(|index| {
            let block = state.configuration.layout.segment_block(self.path[index]);
            let rank = self.compute_rank(state, continued_number, index);
            let claimants = queue.list_claimants(block, rank);
            let holder = *claimants.first()?;
            Some((index, Obstacle::Held { holder }, claimants))
        })
    }

    /// Applies rows 2 to 4 of rule 25's table, with `m = mark_index`.
    fn plan_ticket(
        &self,
        state: &State,
        extension: &Extension,
        mark_index: usize,
    ) -> TicketUpdate<'a> {
        let is_request_stale = matches!(
            extension.end,
            AuthorityEnd::Obstructed { block, obstacle: Obstacle::Unknown }
                if state.sensors.is_clear(block, state.time_ms)
        );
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

    pub fn commit_extension(
        &self,
        state: &mut State,
        extension: &Extension,
        judged_at_ms: u64,
    ) -> AuthorityEnd {
        let (train, time_ms) = (self.train, state.time_ms);
        state
            .trains
            .replace_path(train, &self.path[..extension.granted_count], &[], time_ms);
        for index in self.retained_count..extension.granted_count {
            let block = state.configuration.layout.segment_block(self.path[index]);
            let rank = self.compute_rank(state, extension.continued_number, index);
            state.record_grant(train, block, rank);
            if state.configuration.version >= Version::V5 {
                state.trains.record_extension(train, block);
            }
            record_extension(state, block, self.path[index], judged_at_ms);
        }
        for &claimant in &extension.claimants {
            state.tickets.record_claim(claimant, time_ms);
        }
        let (layout, tickets) = (&state.configuration.layout, &mut state.tickets);
        let is_paused = self.kind == MoveKind::Wait;
        match extension.ticket_update {
            TicketUpdate::Keep => {}
            TicketUpdate::Delete => tickets.remove_ticket(layout, train),
            TicketUpdate::Renew(segments) => {
                let is_queueing = (is_paused || self.kind == MoveKind::Claim)
                    && state.configuration.version >= Version::V5;
                tickets.renew_ticket(layout, train, segments, is_paused, is_queueing, time_ms)
            }
            TicketUpdate::Issue(segments) => {
                tickets.issue_ticket(layout, train, segments, is_paused, time_ms)
            }
        }
        if extension.is_ticket_evaluated {
            self.commit_queueing(state, extension)
        } else {
            extension.end
        }
    }

    /// Evaluates the updated ticket of a `Claim` or `Wait`, and starts its claim if it is due.
    fn commit_queueing(&self, state: &mut State, extension: &Extension) -> AuthorityEnd {
        let ticket = state.tickets.find_ticket(self.train, state.time_ms);
        if ticket
            .and_then(|ticket| compute_available_mask(state, ticket))
            .is_none()
        {
            return extension.end;
        }
        if self.kind == MoveKind::Claim && !matches!(extension.ticket_update, TicketUpdate::Keep) {
            state.tickets.record_claim(self.train, state.time_ms);
        }
        match extension.end {
            AuthorityEnd::Obstructed { block, obstacle } => AuthorityEnd::Due { block, obstacle },
            end => end,
        }
    }

    fn find_mark(&self, first_index: usize) -> Option<usize> {
        (first_index..self.path.len()).find(|&index| self.is_marked(index))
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
