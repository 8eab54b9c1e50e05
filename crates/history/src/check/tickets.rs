//! Rule 25: the tickets that each train certainly, and possibly, had.

use super::directives::{Directives, Status};
use super::intervals::{Interval, IntervalIndex};
use super::position::{Position, Window};
use super::steps::{STEP_MS, StepBounds};
use super::trains::{Train, TrainStep};
use super::{Context, MAX_LOGICAL_LEAD_MS, paths};
use rayon::prelude::*;
use vumara_authority::{BlockId, Layout, Obstacle, Request, TICKET_LIFETIME_MS, TrainId};

/// The ticket that one request may have left.
pub(super) struct Ticket {
    pub train: TrainId,
    /// The blocks of the train's path, and then those of the entries.
    blocks: Vec<BlockId>,
    held_count: usize,
    /// Without an answer, the entries may be any run of [`Self::get_entries`].
    pub is_answered: bool,
    /// It was left by a `Wait`, so it delays nobody.
    pub is_paused: bool,
    /// A `Claim` or `Wait` may have added entries to it, which count as overtaken.
    pub may_be_widened: bool,
    /// The positions at which its number may have been issued.
    pub issue: Window,
    certain_until: Position,
}

impl Ticket {
    pub fn get_held_blocks(&self) -> &[BlockId] {
        &self.blocks[..self.held_count]
    }

    pub fn get_entries(&self) -> &[BlockId] {
        &self.blocks[self.held_count..]
    }

    pub fn is_certain(&self, position: Position) -> bool {
        position <= self.certain_until
    }

    pub fn is_certainly_older(&self, other: &Self) -> bool {
        self.issue.to < other.issue.from
    }
}

/// Returns the blocks of the `Move` of `step` up to its last entry, and how many precede the first.
fn find_entries(layout: &Layout, step: &TrainStep) -> Option<(Vec<BlockId>, usize)> {
    let request = (step.request.as_ref()).filter(|_| step.may_be_accepted_move())?;
    let path = request.get_path();
    let (held_count, length) = match &step.reply {
        None => (usize::from(!paths::is_border_request(request)), path.len()),
        Some(reply) => {
            step.retained_count
                .filter(|_| reply.find_recalled_block().is_none())?;
            let held_count = reply.authority.len();
            let start = match paths::is_queueing(request) {
                true => held_count,
                false => paths::find_obstacle_index(layout, request, reply.outcome, held_count)?,
            };
            (held_count, paths::find_mark(request, start)? + 1)
        }
    };
    let is_valid = held_count < length && path.iter().all(|it| layout.contains_segment(*it));
    is_valid.then(|| (paths::list_blocks(layout, &path[..length]), held_count))
}

struct TicketSearch<'a> {
    context: &'a Context<'a>,
    step_bounds: &'a StepBounds,
    directives: &'a Directives<'a>,
}

impl TicketSearch<'_> {
    /// Returns the last position at which nothing but a request can have deleted a ticket of `train`
    /// that was renewed at `position`.
    fn find_certain_end(&self, train: TrainId, position: Position) -> Position {
        let Context {
            batches,
            header,
            options,
            ..
        } = self.context;
        let lifetime_us = (TICKET_LIFETIME_MS - MAX_LOGICAL_LEAD_MS) * 1000;
        let end_us = batches
            .get_earliest_decision_us(position.height)
            .saturating_add(lifetime_us);
        let Some(last) = batches.find_last_seen_before(end_us) else {
            return Position::START;
        };
        let end = Position::after_batch(last.reception.height);
        let removals = (self
            .directives
            .statuses
            .iter_writes(train.0, Window::new(position, end)))
        .filter(|write| write.value == Status::Removing);
        let changes = (header.changes.iter().map(|change| change.link.height))
            .chain(options.recoveries.iter().map(|it| it.last_kept_height))
            .filter(|&height| height >= position.height)
            .map(Position::after_batch);
        (removals.map(|write| write.window.from).chain(changes)).fold(end, Position::min)
    }

    fn list_tickets(&self, train: &Train) -> Vec<Interval<Ticket>> {
        let mut tickets: Vec<Interval<Ticket>> = Vec::new();
        // The tickets from this index on may still exist.
        let mut open_index = 0;
        for step in train.steps.iter().filter(|it| it.may_be_accepted()) {
            let Window { from, to } = step.window;
            let entries = find_entries(&self.context.header.layout, step);
            let length = step.reply.as_ref().map(|it| it.authority.len());
            let may_continue =
                length.is_none() || entries.is_some() && length == step.retained_count;
            // The block may be clear at the batch time, which leaves the ticket as it is.
            let is_unknown = (step.reply.as_ref()).is_none_or(|it| {
                matches!(it.outcome.get_obstruction(), Some((_, Obstacle::Unknown)))
            });
            let (mut issue, mut may_be_widened) = (step.window, false);
            if may_continue && let Some((blocks, count)) = &entries {
                let is_queueing = step.request.as_ref().is_some_and(paths::is_queueing);
                may_be_widened = tickets[open_index..]
                    .iter()
                    .map(|it| &it.value)
                    .any(|previous| {
                        let is_new = |block| !previous.get_entries().contains(block);
                        previous.may_be_widened
                            || is_queueing
                                && (!previous.is_answered || blocks[*count..].iter().any(is_new))
                    });
            }
            if let Some(previous) = tickets[open_index..].last().filter(|_| may_continue) {
                let previous = &previous.value;
                issue.from = previous.issue.from;
                if previous.is_certain(from)
                    && length == Some(step.min_retained_count)
                    && entries
                        .as_ref()
                        .is_some_and(|(blocks, count)| blocks[*count] == previous.get_entries()[0])
                {
                    issue.to = previous.issue.to;
                }
            }
            if let Some(previous) = tickets.last_mut() {
                previous.value.certain_until = previous.value.certain_until.min(from);
            }
            if !(may_continue && is_unknown) {
                for ticket in &mut tickets[open_index..] {
                    ticket.window.to = ticket.window.to.min(from);
                }
                open_index = tickets.len();
            }
            let Some((blocks, held_count)) = entries else {
                continue;
            };
            let expiry_height = self
                .step_bounds
                .find_height_after(to.height, TICKET_LIFETIME_MS / STEP_MS + 1);
            tickets.push(Interval {
                key: train.id.0,
                window: Window::new(
                    from,
                    expiry_height.map_or(Position::END, Position::before_batch),
                ),
                value: Ticket {
                    train: train.id,
                    blocks,
                    held_count,
                    is_answered: length.is_some(),
                    is_paused: matches!(step.request, Some(Request::Wait { .. })),
                    may_be_widened,
                    issue,
                    certain_until: match is_unknown {
                        true => Position::START,
                        false => self.find_certain_end(train.id, from),
                    },
                },
            });
        }
        tickets
    }
}

pub(super) struct Tickets {
    /// The windows in which they may exist.
    by_train: IntervalIndex<Ticket>,
    /// Indexes into `by_train`, by the block of each entry.
    by_block: IntervalIndex<usize>,
    /// Whether tickets may exist that the history does not show.
    pub is_unknown: bool,
}

impl Tickets {
    pub fn build(
        context: &Context<'_>,
        step_bounds: &StepBounds,
        directives: &Directives<'_>,
        trains: &[Train],
    ) -> Self {
        let search = TicketSearch {
            context,
            step_bounds,
            directives,
        };
        let tickets = trains
            .par_iter()
            .flat_map_iter(|it| search.list_tickets(it));
        let by_train = IntervalIndex::<Ticket>::new(tickets.collect());
        let entries = (by_train.as_slice().iter().enumerate()).flat_map(|(value, ticket)| {
            let window = ticket.window;
            (ticket.value.get_entries().iter()).map(move |it| Interval {
                key: it.0,
                window,
                value,
            })
        });
        let header = context.header;
        Self {
            by_block: IntervalIndex::new(entries.collect()),
            by_train,
            is_unknown: !header.starts_at_genesis
                || trains.iter().any(|it| header.is_train_unrecorded(it.id)),
        }
    }

    /// Iterates over the tickets of `train` that the input at `position` may find.
    pub fn iter_of_train(
        &self,
        train: TrainId,
        position: Position,
    ) -> impl Iterator<Item = &Ticket> {
        (self
            .by_train
            .iter_overlapping(train.0, Window::at(position)))
        .filter(move |it| it.window.from < position)
        .map(|it| &it.value)
    }

    /// Whether the input at `position` finds `train` with a ticket, or `None` if that is uncertain.
    pub fn has_ticket(&self, train: TrainId, position: Position) -> Option<bool> {
        let tickets = || self.iter_of_train(train, position);
        match tickets().any(|it| it.is_certain(position)) {
            true => Some(true),
            false => (!self.is_unknown && tickets().next().is_none()).then_some(false),
        }
    }

    /// Iterates over the tickets with an entry in `block` that the input at `position` may find.
    pub fn iter_on_block(
        &self,
        block: BlockId,
        position: Position,
    ) -> impl Iterator<Item = &Ticket> {
        (self
            .by_block
            .iter_overlapping(block.0, Window::at(position)))
        .filter(move |it| it.window.from < position)
        .map(|it| &self.by_train.as_slice()[it.value].value)
    }

    /// Iterates over the other trains' tickets that may share a block with `ticket` and be older.
    pub fn iter_predecessors<'a>(
        &'a self,
        ticket: &'a Ticket,
        position: Position,
    ) -> impl Iterator<Item = &'a Ticket> {
        (ticket.get_entries().iter())
            .flat_map(move |block| self.iter_on_block(*block, position))
            .filter(|other| other.train != ticket.train && !ticket.is_certainly_older(other))
    }
}
