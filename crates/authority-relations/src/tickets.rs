//! The relation `tickets` of rule 25, its indexes and its expiry.

use std::{collections::BTreeSet, sync::Arc};

use vumara_authority::{
    BlockId, CLAIM_DURATION_MS, Layout, MAX_CLAIM_EXPIRY_COUNT, TICKET_LIFETIME_MS, Ticket, TrainId,
};

use crate::relation::{GroupedRelation, UniqueRelation};

/// Tickets, with at most one tuple per train.
#[derive(Clone, Default)]
pub struct Tickets {
    /// Each ticket with its key in `by_deadline`.
    by_train: UniqueRelation<TrainId, (Arc<Ticket>, u64)>,
    /// The `(number, train)` of each ticket that has an entry in the block.
    awaited_by: GroupedRelation<BlockId, (u64, TrainId)>,
    /// A lower bound on each ticket's next expiry. A renewal or a new claim expires no earlier, so
    /// neither writes this index.
    by_deadline: Arc<BTreeSet<(u64, TrainId)>>,
}

/// Joins the entries of `ticket` with `layout`.
pub fn project_blocks(ticket: &Ticket, layout: &Layout) -> impl Iterator<Item = BlockId> {
    (ticket.entries.iter()).map(|entry| layout.segment_block(entry.segment))
}

fn compute_claim_deadline(ticket: &Ticket) -> u64 {
    (ticket.claimed_at_ms.unwrap_or(u64::MAX))
        .saturating_add(CLAIM_DURATION_MS << ticket.expiry_count)
}

impl Tickets {
    pub fn prefetch_key(&self, train: TrainId) {
        self.by_train.prefetch_writable_key(train);
    }

    /// Follows [`Self::prefetch_key`].
    pub fn prefetch_ticket(&self, train: TrainId) {
        if let Some((ticket, _)) = self.by_train.get(train) {
            vumara_authority::prefetch_counts(ticket);
            vumara_authority::prefetch_value(&**ticket);
        }
    }

    pub fn prefetch_block(&self, block: BlockId) {
        self.awaited_by.prefetch_key(block);
    }

    pub fn get(&self, train: TrainId) -> Option<&Ticket> {
        self.by_train.get(train).map(|(ticket, _)| ticket.as_ref())
    }

    /// Returns the `(number, train)` of the tickets in `block` below `rank`, oldest first.
    pub fn select_older(&self, block: BlockId, rank: u64) -> &[(u64, TrainId)] {
        let group = self.awaited_by.select(block);
        &group[..group.partition_point(|&(number, _)| number < rank)]
    }

    pub fn upsert(&mut self, ticket: Ticket, layout: &Layout) {
        let train = ticket.train;
        self.delete(train, layout);
        for block in project_blocks(&ticket, layout) {
            self.awaited_by.insert(block, (ticket.number, train));
        }
        self.schedule_expiry(Arc::new(ticket));
    }

    /// Stores `ticket`, which has no tuple in `by_deadline`, with its next deadline.
    fn schedule_expiry(&mut self, ticket: Arc<Ticket>) {
        let deadline_ms = (ticket.renewed_at_ms.saturating_add(TICKET_LIFETIME_MS))
            .min(compute_claim_deadline(&ticket));
        Arc::make_mut(&mut self.by_deadline).insert((deadline_ms, ticket.train));
        self.by_train.upsert(ticket.train, (ticket, deadline_ms));
    }

    pub fn delete(&mut self, train: TrainId, layout: &Layout) {
        let Some((ticket, deadline_ms)) = self.by_train.delete(train) else {
            return;
        };
        Arc::make_mut(&mut self.by_deadline).remove(&(deadline_ms, train));
        for block in project_blocks(&ticket, layout) {
            self.awaited_by.delete(block, &(ticket.number, train));
        }
    }

    /// Deletes the tickets that have an entry in `block`.
    pub fn delete_references(&mut self, block: BlockId, layout: &Layout) {
        while let Some(&(_, train)) = self.awaited_by.select(block).last() {
            self.delete(train, layout);
        }
    }

    pub fn record_renewal(&mut self, train: TrainId, time_ms: u64, is_paused: bool) {
        if let Some((ticket, _)) = self.by_train.get_mut(train) {
            let ticket = Arc::make_mut(ticket);
            ticket.renewed_at_ms = time_ms;
            ticket.is_paused = is_paused;
        }
    }

    pub fn record_claim(&mut self, train: TrainId, time_ms: u64) {
        if let Some((ticket, _)) = self.by_train.get_mut(train) {
            Arc::make_mut(ticket).claimed_at_ms.get_or_insert(time_ms);
        }
    }

    /// Sets `is_overtaken` in every entry in `block`, which a request with `rank` has taken.
    pub fn record_grant(&mut self, block: BlockId, rank: u64, layout: &Layout) {
        for &(number, train) in self.awaited_by.select(block) {
            if let Some((ticket, _)) = self.by_train.get_mut(train) {
                (Arc::make_mut(ticket).entries.iter_mut())
                    .filter(|entry| layout.segment_block(entry.segment) == block)
                    .for_each(|entry| entry.is_overtaken = number < rank);
            }
        }
    }

    /// Deletes the tickets and the claims that have expired at `time_ms`.
    pub fn delete_expired(&mut self, time_ms: u64, layout: &Layout) {
        while let Some(&(deadline_ms, train)) = self.by_deadline.first()
            && deadline_ms < time_ms
            && let Some((ticket, _)) = self.by_train.get(train)
        {
            if time_ms.saturating_sub(ticket.renewed_at_ms) > TICKET_LIFETIME_MS {
                self.delete(train, layout);
                continue;
            }
            let mut ticket = ticket.clone();
            if compute_claim_deadline(&ticket) < time_ms {
                let ticket = Arc::make_mut(&mut ticket);
                (ticket.entries.iter_mut()).for_each(|entry| entry.is_overtaken = false);
                ticket.claimed_at_ms = None;
                ticket.expiry_count = MAX_CLAIM_EXPIRY_COUNT.min(ticket.expiry_count + 1);
            }
            Arc::make_mut(&mut self.by_deadline).pop_first();
            self.schedule_expiry(ticket);
        }
    }
}
