//! The extension of a path (rule 7), with its effects on tickets and yield orders (rules 25 and 26),
//! and the steps that replace it in a `Claim` or `Wait` (rule 29).

use vumara_authority::{AuthorityEnd, BlockId, Detection, Obstacle, Ticket, TicketEntry, TrainId};

use crate::{
    queue::QueueView,
    schema::{Database, PathTuple, RequestKind},
    tickets::project_blocks,
};

/// An offset into [`Extension::tuples`], and the obstacle there.
type Obstruction = (usize, Obstacle);

/// The requested tuples that a train does not hold, joined with its ticket.
struct Extension<'a> {
    train: TrainId,
    /// `path[k..n]`, which is not empty. Every offset in this module is an index into it.
    tuples: &'a [PathTuple],
    /// Bit `offset` is set if `tuples[offset]` is marked.
    marks: u64,
    judged_at_ms: u64,
    /// The `number` of the ticket that the request continues.
    continued_number: Option<u64>,
    ticket_count: u64,
}

impl Extension<'_> {
    fn is_marked(&self, offset: usize) -> bool {
        (self.marks >> offset) & 1 == 1
    }

    /// Returns the lowest marked offset that is at least `start_offset`.
    fn find_mark(&self, start_offset: usize) -> Option<usize> {
        (start_offset..self.tuples.len()).find(|&offset| self.is_marked(offset))
    }

    /// Returns the number of tuples up to the last mark before `obstruction`.
    fn count_granted(&self, obstruction: Option<Obstruction>) -> usize {
        let unobstructed_count = obstruction.map_or(self.tuples.len(), |(offset, _)| offset);
        (0..unobstructed_count)
            .rfind(|&offset| self.is_marked(offset))
            .map_or(0, |offset| offset + 1)
    }

    fn compute_rank(&self, offset: usize) -> u64 {
        match self.continued_number {
            Some(number) if offset <= self.marks.trailing_zeros() as usize => number,
            _ => self.ticket_count,
        }
    }
}

impl Database {
    /// Executes the part of `requested` beyond the path of `train`, which is a prefix of it.
    pub fn extend_path(
        &mut self,
        train: TrainId,
        kind: RequestKind,
        requested: &[PathTuple],
        marks: u64,
        judged_at_ms: u64,
    ) -> AuthorityEnd {
        let (retained, tuples) = requested.split_at(self.holds.select(train).len());
        let obstacle = Obstacle::Held {
            holder: TrainId::RECALL,
        };
        let recall = (self.apply_yield_order(train, retained))
            .or_else(|| self.select_misaligned_blocks(retained).next())
            .map(|block| AuthorityEnd::Obstructed { block, obstacle });
        if recall.is_some() || tuples.is_empty() {
            self.tickets.delete(train, &self.configuration.layout);
            return recall.unwrap_or(AuthorityEnd::PathEnd);
        }
        let continued_number = self.tickets.get(train).and_then(|ticket| {
            let first_block = project_blocks(ticket, &self.configuration.layout).next()?;
            (first_block == tuples[0].block).then_some(ticket.number)
        });
        let extension = Extension {
            train,
            tuples,
            marks: marks >> retained.len(),
            judged_at_ms,
            continued_number,
            ticket_count: self.ticket_count,
        };
        match kind {
            RequestKind::Claim | RequestKind::Wait => {
                self.enqueue_extension(&extension, kind == RequestKind::Wait)
            }
            _ => self.grant_extension(&extension, requested),
        }
    }

    /// Rule 7, for an `extension` that is a suffix of `requested`.
    fn grant_extension(&mut self, extension: &Extension, requested: &[PathTuple]) -> AuthorityEnd {
        let Extension { train, tuples, .. } = *extension;
        let obstruction = self.select_obstruction(extension, tuples.len());
        let obstruction =
            (self.apply_claims(extension, extension.count_granted(obstruction))).or(obstruction);

        let granted_count = extension.count_granted(obstruction);
        let retained_count = requested.len() - tuples.len();
        self.replace_holds(train, &requested[..retained_count + granted_count], &[]);
        if granted_count > 0 || extension.continued_number.is_none() {
            self.tickets.delete(train, &self.configuration.layout);
        }
        for (offset, tuple) in tuples[..granted_count].iter().enumerate() {
            self.record_grant(train, tuple.block, extension.compute_rank(offset));
            self.command_extended_block(tuple.segment, tuple.block, extension.judged_at_ms);
            if self.permits.contains(train, &tuple.block)
                || self.passages.get(train, tuple.block).is_some()
            {
                self.restorable.insert(train, tuple.block);
            }
        }

        let Some((offset, obstacle)) = obstruction else {
            self.tickets.delete(train, &self.configuration.layout);
            return match granted_count == tuples.len() {
                true => AuthorityEnd::PathEnd,
                false => AuthorityEnd::Unmarked,
            };
        };
        let block = tuples[offset].block;
        match extension.find_mark(offset) {
            None => self.tickets.delete(train, &self.configuration.layout),
            Some(_) if self.is_unconfirmed_obstacle(block, obstacle) => {}
            Some(mark_offset) => {
                self.upsert_ticket(train, &tuples[granted_count..=mark_offset], None)
            }
        }
        AuthorityEnd::Obstructed { block, obstacle }
    }

    /// Rule 29: queues for `extension` up to its first mark, and grants no block.
    fn enqueue_extension(&mut self, extension: &Extension, is_paused: bool) -> AuthorityEnd {
        let Extension { train, tuples, .. } = *extension;
        let Some(mark_offset) = extension.find_mark(0) else {
            self.tickets.delete(train, &self.configuration.layout);
            return AuthorityEnd::Unmarked;
        };
        let awaited = &tuples[..=mark_offset];
        let obstruction = self.select_obstruction(extension, awaited.len());
        let is_unobstructed = obstruction.is_none();
        let obstruction = obstruction
            .or_else(|| self.apply_claims(extension, awaited.len()))
            .map(|(offset, obstacle)| (tuples[offset].block, obstacle));

        if extension.continued_number.is_none() {
            self.tickets.delete(train, &self.configuration.layout);
        }
        let is_updated = obstruction
            .is_none_or(|(block, obstacle)| !self.is_unconfirmed_obstacle(block, obstacle));
        if is_updated {
            self.upsert_ticket(train, awaited, Some(is_paused));
        }
        let has_due_entries =
            (self.tickets.get(train)).is_some_and(|ticket| self.has_due_entries(ticket));
        if is_updated && has_due_entries && !is_paused {
            self.tickets.record_claim(train, self.time_ms);
        }
        match obstruction {
            None => AuthorityEnd::Ready,
            Some((block, obstacle)) if is_unobstructed => AuthorityEnd::Queued { block, obstacle },
            Some((block, obstacle)) if has_due_entries => AuthorityEnd::Due { block, obstacle },
            Some((block, obstacle)) => AuthorityEnd::Obstructed { block, obstacle },
        }
    }

    /// Returns the first obstacle among the first `tuple_count` tuples of `extension`.
    fn select_obstruction(&self, extension: &Extension, tuple_count: usize) -> Option<Obstruction> {
        let requester = self.select_requester(extension.train, extension.judged_at_ms);
        (extension.tuples[..tuple_count].iter().enumerate()).find_map(|(offset, tuple)| {
            let obstacle = self.select_obstacle(&requester, tuple.segment, tuple.block)?;
            Some((offset, obstacle))
        })
    }

    /// Returns the first queued block among the first `tuple_count` tuples of `extension`, and
    /// records the claim in each ticket that claims it.
    fn apply_claims(&mut self, extension: &Extension, tuple_count: usize) -> Option<Obstruction> {
        let mut queue = QueueView::new(self);
        let (offset, holder, claimants) = (extension.tuples[..tuple_count].iter().enumerate())
            .find_map(|(offset, tuple)| {
                let rank = extension.compute_rank(offset);
                let claimants = queue.select_claimants(extension.train, tuple.block, rank);
                Some((offset, *claimants.first()?, claimants))
            })?;
        for claimant in claimants {
            self.tickets.record_claim(claimant, self.time_ms);
        }
        Some((offset, Obstacle::Held { holder }))
    }

    /// Whether `obstacle` is `Unknown` although `block` is `Clear` at `T` (row 2 of rule 25).
    fn is_unconfirmed_obstacle(&self, block: BlockId, obstacle: Obstacle) -> bool {
        obstacle == Obstacle::Unknown && self.is_clear(block)
    }

    /// Joins the yield order of `train` with `retained`, and returns the recalled block if there is one.
    fn apply_yield_order(&mut self, train: TrainId, retained: &[PathTuple]) -> Option<BlockId> {
        let block = self.yields.get(train)?.block;
        let index = retained.iter().find(|tuple| tuple.block == block)?.index;
        let is_outside = (retained.iter())
            .filter(|tuple| tuple.index == index || tuple.index + 1 == index)
            .any(|tuple| self.is_clear(tuple.block));
        let is_detected = (retained.iter())
            .filter(|tuple| tuple.index >= index && self.passages.get(train, tuple.block).is_none())
            .any(|tuple| self.select_detection(tuple.block, self.time_ms) == Detection::Occupied);
        if !is_outside && (index == 0 || is_detected) {
            self.yields.delete(train);
            return None;
        }
        Some(block)
    }

    /// Renews the ticket of `train` with the entries `awaited`, or issues one if it has none.
    /// `is_wait` is `None` unless the request is a `Claim` or a `Wait`.
    fn upsert_ticket(&mut self, train: TrainId, awaited: &[PathTuple], is_wait: Option<bool>) {
        let is_paused = is_wait == Some(true);
        let layout = &self.configuration.layout;
        let previous = self.tickets.get(train);
        let previous_entries = previous.map_or(&[][..], |ticket| &ticket.entries);
        let previous_segments = previous_entries.iter().map(|entry| entry.segment);
        if previous_segments.eq(awaited.iter().map(|tuple| tuple.segment)) {
            return self.tickets.record_renewal(train, self.time_ms, is_paused);
        }
        let join_previous = |tuple: &PathTuple| TicketEntry {
            segment: tuple.segment,
            is_overtaken: (previous_entries.iter())
                .find(|entry| layout.segment_block(entry.segment) == tuple.block)
                .map_or(is_wait.is_some() && previous.is_some(), |entry| {
                    entry.is_overtaken
                }),
        };
        let ticket = Ticket {
            train,
            number: previous.map_or(self.ticket_count, |ticket| ticket.number),
            renewed_at_ms: self.time_ms,
            entries: awaited.iter().map(join_previous).collect(),
            claimed_at_ms: previous.and_then(|ticket| ticket.claimed_at_ms),
            expiry_count: previous.map_or(0, |ticket| ticket.expiry_count),
            is_paused,
        };
        if previous.is_none() {
            self.ticket_count = self.ticket_count.saturating_add(1);
        }
        self.tickets.upsert(ticket, layout);
    }
}
