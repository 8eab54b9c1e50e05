//! The extension of a path (rule 7), with its effects on tickets and yield orders (rules 25 and 26).

use vumara_authority::{AuthorityEnd, Detection, Obstacle, Ticket, TicketEntry, TrainId};

use crate::{
    queue::QueueView,
    schema::{Database, PathTuple},
    tickets::project_blocks,
};

impl Database {
    /// Extends the path of `train`, which is a nonempty prefix of `requested`.
    pub fn extend_path(
        &mut self,
        train: TrainId,
        requested: &[PathTuple],
        marks: u64,
        judged_at_ms: u64,
    ) -> AuthorityEnd {
        let (retained, extension) = requested.split_at(self.holds.select(train).len());
        let recall = self.apply_yield_order(train, retained);
        if recall.is_some() || extension.is_empty() {
            self.tickets.delete(train, &self.configuration.layout);
            return recall.unwrap_or(AuthorityEnd::PathEnd);
        }

        // Every offset below is an index into `extension`.
        let is_marked = |tuple: &PathTuple| (marks >> tuple.index) & 1 == 1;
        let count_granted = |obstruction: Option<(usize, Obstacle)>| {
            let unobstructed_count = obstruction.map_or(extension.len(), |(offset, _)| offset);
            (extension[..unobstructed_count].iter().rposition(is_marked))
                .map_or(0, |offset| offset + 1)
        };
        let continued_number = self.tickets.get(train).and_then(|ticket| {
            let first_block = project_blocks(ticket, &self.configuration.layout).next()?;
            (first_block == extension[0].block).then_some(ticket.number)
        });
        let first_mark_offset = extension.iter().position(is_marked).unwrap_or(usize::MAX);
        let ticket_count = self.ticket_count;
        let compute_rank = |offset| match continued_number {
            Some(number) if offset <= first_mark_offset => number,
            _ => ticket_count,
        };

        let requester = self.select_requester(train, judged_at_ms);
        let tuples = extension.iter().enumerate();
        let mut obstruction = tuples.clone().find_map(|(offset, tuple)| {
            let obstacle = self.select_obstacle(&requester, tuple.segment, tuple.block)?;
            Some((offset, obstacle))
        });
        let mut queue = QueueView::new(self);
        let claim =
            (tuples.clone().take(count_granted(obstruction))).find_map(|(offset, tuple)| {
                let claimants = queue.select_claimants(train, tuple.block, compute_rank(offset));
                Some((offset, *claimants.first()?, claimants))
            });
        if let Some((offset, holder, claimants)) = claim {
            obstruction = Some((offset, Obstacle::Held { holder }));
            for claimant in claimants {
                self.tickets.record_claim(claimant, self.time_ms);
            }
        }

        let granted_count = count_granted(obstruction);
        self.replace_holds(train, &requested[..retained.len() + granted_count]);
        if granted_count > 0 || continued_number.is_none() {
            self.tickets.delete(train, &self.configuration.layout);
        }
        for (offset, tuple) in tuples.take(granted_count) {
            self.record_grant(train, tuple.block, compute_rank(offset));
        }

        let Some((offset, obstacle)) = obstruction else {
            self.tickets.delete(train, &self.configuration.layout);
            return match granted_count == extension.len() {
                true => AuthorityEnd::PathEnd,
                false => AuthorityEnd::Unmarked,
            };
        };
        let block = extension[offset].block;
        let is_unproven_clear = obstacle == Obstacle::Unknown
            && self.select_detection(block, self.time_ms) == Detection::Clear;
        match extension[offset..].iter().position(is_marked) {
            None => self.tickets.delete(train, &self.configuration.layout),
            Some(_) if is_unproven_clear => {}
            Some(distance) => {
                self.upsert_ticket(train, &extension[granted_count..=offset + distance])
            }
        }
        AuthorityEnd::Obstructed { block, obstacle }
    }

    /// Joins the yield order of `train` with `retained`, and returns the recall if there is one.
    fn apply_yield_order(
        &mut self,
        train: TrainId,
        retained: &[PathTuple],
    ) -> Option<AuthorityEnd> {
        let block = self.yields.get(train)?.block;
        if retained.iter().position(|tuple| tuple.block == block)? == 0 {
            self.yields.delete(train);
            return None;
        }
        let obstacle = Obstacle::Held {
            holder: TrainId::RECALL,
        };
        Some(AuthorityEnd::Obstructed { block, obstacle })
    }

    /// Renews the ticket of `train` with the entries `awaited`, or issues one if it has none.
    fn upsert_ticket(&mut self, train: TrainId, awaited: &[PathTuple]) {
        let layout = &self.configuration.layout;
        let previous = self.tickets.get(train);
        let previous_entries = previous.map_or(&[][..], |ticket| &ticket.entries);
        let previous_segments = previous_entries.iter().map(|entry| entry.segment);
        if previous_segments.eq(awaited.iter().map(|tuple| tuple.segment)) {
            return self.tickets.record_renewal(train, self.time_ms);
        }
        let join_previous = |tuple: &PathTuple| TicketEntry {
            segment: tuple.segment,
            is_overtaken: (previous_entries.iter()).any(|entry| {
                entry.is_overtaken && layout.segment_block(entry.segment) == tuple.block
            }),
        };
        let ticket = Ticket {
            train,
            number: previous.map_or(self.ticket_count, |ticket| ticket.number),
            renewed_at_ms: self.time_ms,
            entries: awaited.iter().map(join_previous).collect(),
            claimed_at_ms: previous.and_then(|ticket| ticket.claimed_at_ms),
            expiry_count: previous.map_or(0, |ticket| ticket.expiry_count),
        };
        if previous.is_none() {
            self.ticket_count = self.ticket_count.saturating_add(1);
        }
        self.tickets.upsert(ticket, layout);
    }
}
