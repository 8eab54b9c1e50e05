//! Rule 25: checks queued blocks, the order of grants, and positions in the queue.
//!
//! No answer states a ticket's number, so the checker bounds the position at which each was issued.
//! A ticket certainly lasts for 6 s after an obstructed request, and possibly for 9 steps.
//!
//! These answers are violations:
//!
//! - `Held` by a train that is no rival and no leader: That train had no ticket for the block, its
//!   ticket was certainly younger or not due, or the block had an obstacle
//! - **A grant:** Another train's ticket for the block was certainly older than the request's rank
//!   and than every ticket that shares a block with it, and all its entries were certainly
//!   available
//!
//! So the checker does not demand that a ticket with an overtaken entry delays anyone. The
//! conformance tests cover that.

use super::directives::Effect;
use super::position::Position;
use super::sensors::{Claim, ReadPoint};
use super::tickets::Ticket;
use super::{KnownState, Promise};
use std::collections::BTreeSet;
use vumara_authority::{BlockId, Detection, TrainDetails, TrainId};

/// A request for a block that its train does not hold.
#[derive(Clone, Copy)]
pub(super) struct BlockRequest {
    pub train: TrainId,
    pub block: BlockId,
    /// Whether the block has the rank of the train's ticket, or `None` if that is uncertain.
    pub has_ticket_rank: Option<bool>,
}

impl KnownState<'_> {
    /// Whether a closure, a stop, a yield order or a clamp keeps the train of `ticket` from `block`.
    fn is_restricted(&self, ticket: &Ticket, block: BlockId, position: Position) -> Option<bool> {
        let has_passage = self
            .passages
            .get_candidates(ticket.train, block, position)
            .exists;
        let stop = Effect::Stop(ticket.train, ticket.get_held_blocks());
        let results = [
            (self.directives.has_effect(Effect::Closure(block), position))
                .filter(|is_closed| !is_closed || has_passage == Some(false)),
            self.directives.has_effect(stop, position),
            self.directives
                .has_effect(Effect::Stop(ticket.train, &[block]), position),
            self.yield_orders
                .has_order(ticket.train, position, |it| it.block == block),
            // A ticket does not record its segments, so no clamp certainly rules one out.
            (self.switches.clamps.has_clamp(block, position, |_| true)).filter(|it| !it),
        ];
        let is_restricted = results.contains(&Some(true));
        (is_restricted || !results.contains(&None)).then_some(is_restricted)
    }

    /// Whether `ticket` may be due, with an entry in `block`.
    fn may_be_due(&self, ticket: &Ticket, block: BlockId, position: Position) -> bool {
        let mut entries = ticket
            .get_entries()
            .iter()
            .filter(|it| ticket.is_answered || **it == block);
        !ticket.is_paused
            && entries.all(|&entry| {
                self.is_restricted(ticket, entry, position) != Some(true)
                    && (self.holdings.iter_certain_holders(entry, position))
                        // The request at `position` releases its blocks before the queue is read.
                        .filter(|holding| position < holding.window.to)
                        .all(|holding| holding.window.from > ticket.issue.from)
            })
    }

    /// Whether every entry of `ticket` is certainly available.
    fn is_available(&self, ticket: &Ticket, read_point: &ReadPoint) -> bool {
        let at_batch_time = ReadPoint {
            min_reference_height: 0,
            earliest_sent_us: 0,
            ..*read_point
        };
        let not_clear = Claim::from_detections(&[Detection::Occupied, Detection::Unknown]);
        ticket.get_entries().iter().all(|&block| {
            self.has_holder(block, read_point.position) == Some(false)
                && self.is_restricted(ticket, block, read_point.position) == Some(false)
                && !self.sensors.is_possible(block, &at_batch_time, &not_clear)
        })
    }

    /// Whether the block of `request` may be queued for `holder`.
    pub(super) fn may_be_queued(
        &self,
        request: BlockRequest,
        holder: TrainId,
        position: Position,
    ) -> bool {
        let has_priority = |ticket: &Ticket| {
            request.has_ticket_rank == Some(true)
                && (self.tickets.iter_of_train(request.train, position))
                    .any(|own| own.is_certain(position) && own.is_certainly_older(ticket))
        };
        holder != request.train
            && self.directives.is_removed(holder, position) != Some(true)
            && self
                .tickets
                .iter_on_block(request.block, position)
                .any(|ticket| {
                    ticket.train == holder
                        && !has_priority(ticket)
                        && self.may_be_due(ticket, request.block, position)
                })
    }

    /// Checks that the block of `request`, which was granted or said to be ready, was not certainly queued.
    pub(super) fn check_grant_order(&self, read_point: &ReadPoint, request: BlockRequest) {
        let (tickets, position) = (&self.tickets, read_point.position);
        let is_overtaken = |ticket: &&Ticket| {
            ticket.train != request.train
                && ticket.is_certain(position)
                && !ticket.is_paused
                && (request.has_ticket_rank == Some(false)
                    || (tickets.iter_of_train(request.train, position)).all(|own| ticket.is_certainly_older(own)))
                // Without a predecessor or a holder, the waiting train has no dependencies.
                && tickets.iter_predecessors(ticket, position).next().is_none()
                && self.is_available(ticket, read_point)
        };
        if !tickets.is_unknown
            && let Some(ticket) = tickets
                .iter_on_block(request.block, position)
                .find(is_overtaken)
        {
            let reason = format!(
                "it got block={}, for which train={} had asked earlier",
                request.block.0, ticket.train.0
            );
            self.context
                .report_violation(Promise::Rules, &read_point.subject, reason);
        }
    }

    /// Whether the holder of `block`, if it has one, may have taken it after `train` got its ticket.
    pub(super) fn may_be_overtaken(
        &self,
        train: TrainId,
        block: BlockId,
        position: Position,
    ) -> bool {
        self.tickets.is_unknown
            || self.tickets.iter_of_train(train, position).any(|ticket| {
                // The request may add the entry itself, which is then overtaken.
                !ticket.is_answered
                    || !ticket.get_entries().contains(&block)
                    || ticket.may_be_widened
                    || (self.holdings.iter_certain_holders(block, position))
                        .all(|holding| holding.window.from > ticket.issue.from)
            })
    }

    /// Whether `details` may show the ticket of `train`.
    pub(super) fn may_show_ticket(
        &self,
        train: TrainId,
        details: &TrainDetails,
        position: Position,
    ) -> bool {
        let mut tickets = self.tickets.iter_of_train(train, position);
        let awaited_blocks = &details.awaited_blocks[..];
        if awaited_blocks.is_empty() {
            return details.queue_position == 0 && !tickets.any(|it| it.is_certain(position));
        }
        let is_position_possible = |ticket: &Ticket| {
            let predecessors = || self.tickets.iter_predecessors(ticket, position);
            let certain = predecessors().filter(|it| {
                ticket.is_answered && it.is_certain(position) && it.is_certainly_older(ticket)
            });
            let min_count = BTreeSet::from_iter(certain.map(|it| it.train)).len();
            let max_count = BTreeSet::from_iter(predecessors().map(|it| it.train)).len();
            (min_count + 1..=max_count + 1).contains(&(details.queue_position as usize))
        };
        let has_entries = |ticket: &Ticket| match ticket.is_answered {
            true => ticket.get_entries() == awaited_blocks,
            false => ticket
                .get_entries()
                .windows(awaited_blocks.len())
                .any(|it| it == awaited_blocks),
        };
        self.tickets.is_unknown || tickets.any(|it| has_entries(it) && is_position_possible(it))
    }
}
