//! The tickets of obstructed trains (rule 25), with an index by block.

use std::sync::Arc;

use vumara_authority::{
    BlockId, CLAIM_DURATION_MS, Layout, MAX_CLAIM_EXPIRY_COUNT, SegmentId, Snapshot,
    TICKET_LIFETIME_MS, Ticket, TicketEntry, TrainId, prefetch_value,
};

use crate::paged::PagedArray;
use crate::trains::PathBuffer;

/// An expired ticket stays stored until the next issue or renewal, and is skipped on reading. An
/// expired claim is reset by the next write to its ticket, so readers check [`is_claim_expired`].
#[derive(Clone)]
pub(crate) struct TicketTable {
    layout: Arc<Layout>,
    issued_count: u64,
    /// Indexed by train.
    rows: PagedArray<Ticket>,
    /// Indexed by block: the trains whose stored tickets have an entry in it, by ticket number.
    waiters: PagedArray<Vec<(u64, TrainId)>>,
    /// No stored ticket has expired up to this batch time.
    purge_time_ms: u64,
}

impl TicketTable {
    pub fn prefetch_ticket(&self, train: TrainId) {
        self.rows.prefetch_slot(train.0);
    }

    /// Follows [`Self::prefetch_ticket`].
    pub fn prefetch_entries(&self, train: TrainId) {
        if let Some(ticket) = self.rows.get(train.0) {
            prefetch_value(ticket.entries.as_slice());
            self.rows.prefetch_page(train.0);
        }
    }

    /// Follows [`Self::prefetch_entries`].
    pub fn prefetch_waiters(&self, train: TrainId) {
        for entry in self.rows.get(train.0).iter().flat_map(|it| &it.entries) {
            (self.waiters).prefetch_slot(self.layout.segment_block(entry.segment).0);
        }
    }

    pub fn from_snapshot(layout: &Arc<Layout>, snapshot: &Snapshot) -> Self {
        let mut table = Self {
            layout: Arc::clone(layout),
            issued_count: snapshot.ticket_count,
            rows: PagedArray::default(),
            waiters: PagedArray::default(),
            purge_time_ms: 0,
        };
        for ticket in &snapshot.tickets {
            table.insert_ticket(ticket.clone());
        }
        table
    }

    pub fn set_layout(&mut self, layout: &Arc<Layout>) {
        self.layout = Arc::clone(layout);
    }

    pub fn get_issued_count(&self) -> u64 {
        self.issued_count
    }

    pub fn get_ticket(&self, train: TrainId, batch_time_ms: u64) -> Option<&Ticket> {
        self.rows
            .get(train.0)
            .filter(|ticket| is_live(ticket, batch_time_ms))
    }

    /// Returns the unexpired tickets with an entry in `block` and a number below `number_limit`,
    /// oldest first.
    pub fn list_older_tickets(
        &self,
        block: BlockId,
        number_limit: u64,
        batch_time_ms: u64,
    ) -> impl Iterator<Item = &Ticket> {
        (self.get_waiters(block).iter())
            .take_while(move |&&(number, _)| number < number_limit)
            .filter_map(move |&(_, train)| self.get_ticket(train, batch_time_ms))
    }

    /// Returns the number and the train of each stored ticket with an entry in `block`, oldest first.
    pub fn get_waiters(&self, block: BlockId) -> &[(u64, TrainId)] {
        self.waiters.get(block.0).map_or(&[], Vec::as_slice)
    }

    /// Deletes the expired tickets, so that searches need not skip them again and again.
    fn purge_tickets(&mut self, batch_time_ms: u64) {
        if batch_time_ms <= self.purge_time_ms {
            return;
        }
        let (live, expired): (Vec<_>, Vec<_>) =
            (self.rows.iter()).partition(|ticket| is_live(ticket, batch_time_ms));
        let oldest_ms =
            (live.iter().map(|ticket| ticket.renewed_at_ms)).fold(batch_time_ms, u64::min);
        self.purge_time_ms = oldest_ms.saturating_add(TICKET_LIFETIME_MS);
        for train in Vec::from_iter(expired.iter().map(|ticket| ticket.train)) {
            self.remove_ticket(train);
        }
    }

    /// Stores `ticket`, whose train has no stored ticket.
    fn insert_ticket(&mut self, ticket: Ticket) {
        for entry in &ticket.entries {
            let block = self.layout.segment_block(entry.segment);
            let waiters = self.waiters.get_slot(block.0).get_or_insert_default();
            let index = waiters.partition_point(|&(number, _)| number < ticket.number);
            waiters.insert(index, (ticket.number, ticket.train));
        }
        self.rows.insert(ticket.train.0, ticket);
    }

    /// Deletes and returns the stored ticket of `train`.
    pub fn remove_ticket(&mut self, train: TrainId) -> Option<Ticket> {
        let ticket = self.rows.remove(train.0)?;
        for entry in &ticket.entries {
            let block = self.layout.segment_block(entry.segment);
            self.waiters.get_slot(block.0).take_if(|waiters| {
                if let Ok(index) = waiters.binary_search(&(ticket.number, train)) {
                    waiters.remove(index);
                }
                waiters.is_empty()
            });
        }
        Some(ticket)
    }

    /// Deletes every ticket that has an entry in `block`.
    pub fn delete_by_block(&mut self, block: BlockId) {
        for (_, train) in self.waiters.remove(block.0).unwrap_or_default() {
            self.remove_ticket(train);
        }
    }

    /// Replaces any ticket of `train` with a new one for `segments`.
    pub fn issue_ticket(
        &mut self,
        train: TrainId,
        segments: &[SegmentId],
        is_paused: bool,
        batch_time_ms: u64,
    ) {
        self.purge_tickets(batch_time_ms);
        self.remove_ticket(train);
        let entries = segments.iter().map(|&segment| TicketEntry {
            segment,
            is_overtaken: false,
        });
        self.insert_ticket(Ticket {
            train,
            number: self.issued_count,
            renewed_at_ms: batch_time_ms,
            entries: entries.collect(),
            claimed_at_ms: None,
            expiry_count: 0,
            is_paused,
        });
        self.issued_count = self.issued_count.saturating_add(1);
    }

    /// Renews the unexpired ticket of `train`, and makes `segments` its entries.
    pub fn renew_ticket(
        &mut self,
        train: TrainId,
        segments: &[SegmentId],
        is_paused: bool,
        is_new_entry_overtaken: bool,
        batch_time_ms: u64,
    ) {
        self.purge_tickets(batch_time_ms);
        let Some(ticket) = get_writable_ticket(&mut self.rows, train, batch_time_ms) else {
            return;
        };
        ticket.renewed_at_ms = batch_time_ms;
        ticket.is_paused = is_paused;
        if ticket
            .entries
            .iter()
            .map(|entry| &entry.segment)
            .ne(segments)
            && let Some(mut ticket) = self.remove_ticket(train)
        {
            let mut differing_blocks = PathBuffer::new();
            for entry in ticket.entries.drain(..) {
                if entry.is_overtaken != is_new_entry_overtaken {
                    differing_blocks.push(self.layout.segment_block(entry.segment));
                }
            }
            for &segment in segments {
                let block = self.layout.segment_block(segment);
                let is_overtaken = differing_blocks.contains(&block) != is_new_entry_overtaken;
                ticket.entries.push(TicketEntry {
                    segment,
                    is_overtaken,
                });
            }
            self.insert_ticket(ticket);
        }
    }

    /// Records that the ticket of `train` has delayed another train.
    pub fn record_claim(&mut self, train: TrainId, batch_time_ms: u64) {
        if let Some(ticket) = get_writable_ticket(&mut self.rows, train, batch_time_ms) {
            ticket.claimed_at_ms.get_or_insert(batch_time_ms);
        }
    }

    /// Sets `is_overtaken` in other trains' entries in `block`, which `holder` has taken with `rank`.
    pub fn record_grant(&mut self, holder: TrainId, block: BlockId, rank: u64, batch_time_ms: u64) {
        for &(_, train) in self.waiters.get(block.0).into_iter().flatten() {
            if train != holder
                && let Some(ticket) = get_writable_ticket(&mut self.rows, train, batch_time_ms)
            {
                for entry in &mut ticket.entries {
                    if self.layout.segment_block(entry.segment) == block {
                        entry.is_overtaken = ticket.number < rank;
                    }
                }
            }
        }
    }

    /// Returns the unexpired tickets, by ascending train.
    pub fn export_records(&self, batch_time_ms: u64) -> Vec<Ticket> {
        let mut tickets = Vec::new();
        for ticket in self.rows.iter() {
            if is_live(ticket, batch_time_ms) {
                let mut ticket = ticket.clone();
                reset_expired_claim(&mut ticket, batch_time_ms);
                tickets.push(ticket);
            }
        }
        tickets
    }
}

fn is_live(ticket: &Ticket, batch_time_ms: u64) -> bool {
    batch_time_ms.saturating_sub(ticket.renewed_at_ms) <= TICKET_LIFETIME_MS
}

/// Whether the stored claim of `ticket` has expired, so that none of its entries is overtaken.
pub(crate) fn is_claim_expired(ticket: &Ticket, batch_time_ms: u64) -> bool {
    ticket.claimed_at_ms.is_some_and(|claimed_at_ms| {
        batch_time_ms.saturating_sub(claimed_at_ms) > CLAIM_DURATION_MS << ticket.expiry_count
    })
}

fn reset_expired_claim(ticket: &mut Ticket, batch_time_ms: u64) {
    if is_claim_expired(ticket, batch_time_ms) {
        ticket.claimed_at_ms = None;
        ticket.expiry_count = MAX_CLAIM_EXPIRY_COUNT.min(ticket.expiry_count + 1);
        for entry in &mut ticket.entries {
            entry.is_overtaken = false;
        }
    }
}

/// Returns the stored ticket of `train`, after resetting its claim if that has expired.
fn get_writable_ticket(
    rows: &mut PagedArray<Ticket>,
    train: TrainId,
    batch_time_ms: u64,
) -> Option<&mut Ticket> {
    let ticket = rows.get_slot(train.0).as_mut()?;
    reset_expired_claim(ticket, batch_time_ms);
    Some(ticket)
}
