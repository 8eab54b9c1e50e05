//! Ticket records, and the per-block index derived from them (rule 25).
//!
//! Both expiries are functions of a record and the time, so they are evaluated on access.

use std::collections::BTreeSet;

use crate::replay::authority::{
    BlockId, CLAIM_DURATION_MS, Configuration, Layout, MAX_CLAIM_EXPIRY_COUNT, SegmentId, Snapshot,
    TICKET_LIFETIME_MS, Ticket, TicketEntry, TrainId,
};

use crate::paged_vec::PagedVec;

/// The number of consecutive blocks that share a copy-on-write index shard.
const SHARD_LENGTH: usize = 512;

/// The block of each entry, with the number and the train of its ticket.
type BlockIndex = PagedVec<BTreeSet<(BlockId, u64, TrainId)>, 1>;

#[derive(Clone)]
pub struct TicketStore {
    /// Per train. Expired records remain until [`Self::collect_garbage`] deletes them.
    records: PagedVec<Option<Ticket>, 16>,
    block_index: BlockIndex,
    ticket_count: u64,
    /// No record has expired up to this time.
    collection_time_ms: u64,
}

impl TicketStore {
    pub fn import(configuration: &Configuration, snapshot: &Snapshot) -> Self {
        let mut store = Self {
            records: PagedVec::new(0),
            block_index: PagedVec::new(0),
            ticket_count: snapshot.ticket_count,
            collection_time_ms: 0,
        };
        store.reconfigure(configuration);
        for ticket in &snapshot.tickets {
            store.replace_ticket(&configuration.layout, ticket.clone());
        }
        store
    }

    pub fn reconfigure(&mut self, next: &Configuration) {
        self.records.grow_to(next.train_count as usize);
        let shard_count = (next.layout.block_count() as usize).div_ceil(SHARD_LENGTH);
        self.block_index.grow_to(shard_count);
    }

    pub fn export(&self, time_ms: u64) -> Vec<Ticket> {
        let stored_tickets = self.records.iter().flatten();
        let live_tickets = stored_tickets.filter(|ticket| is_live(ticket, time_ms));
        let mut tickets: Vec<_> = live_tickets.cloned().collect();
        for ticket in &mut tickets {
            expire_claim(ticket, time_ms);
        }
        tickets
    }

    pub fn get_ticket_count(&self) -> u64 {
        self.ticket_count
    }

    /// Returns the unexpired ticket of `train`. The caller must consult [`is_claim_expired`].
    pub fn find_ticket(&self, train: TrainId, time_ms: u64) -> Option<&Ticket> {
        let ticket = self.records[train.0 as usize].as_ref();
        ticket.filter(|ticket| is_live(ticket, time_ms))
    }

    /// Returns the unexpired tickets in `block` whose number is below `rank`, oldest first.
    pub fn iter_older(
        &self,
        block: BlockId,
        rank: u64,
        time_ms: u64,
    ) -> impl Iterator<Item = &Ticket> {
        iter_block(&self.block_index, block)
            .take_while(move |&(number, _)| number < rank)
            .filter_map(move |(_, train)| self.find_ticket(train, time_ms))
    }

    /// Deletes the expired tickets, so that no search has to skip them. No reply depends on this.
    pub fn collect_garbage(&mut self, configuration: &Configuration, time_ms: u64) {
        if time_ms <= self.collection_time_ms {
            return;
        }
        let mut oldest_renewal_ms = time_ms;
        for train in (0..configuration.train_count).map(TrainId) {
            match self.find_ticket(train, time_ms) {
                Some(ticket) => oldest_renewal_ms = oldest_renewal_ms.min(ticket.renewed_at_ms),
                None => self.remove_ticket(&configuration.layout, train),
            }
        }
        self.collection_time_ms = oldest_renewal_ms.saturating_add(TICKET_LIFETIME_MS);
    }

    pub fn issue_ticket(
        &mut self,
        layout: &Layout,
        train: TrainId,
        segments: &[SegmentId],
        is_paused: bool,
        time_ms: u64,
    ) {
        let ticket = Ticket {
            train,
            number: self.ticket_count,
            renewed_at_ms: time_ms,
            entries: build_entries(layout, segments, &[], false),
            claimed_at_ms: None,
            expiry_count: 0,
            is_paused,
        };
        self.ticket_count = self.ticket_count.saturating_add(1);
        self.replace_ticket(layout, ticket);
    }

    pub fn renew_ticket(
        &mut self,
        layout: &Layout,
        train: TrainId,
        segments: &[SegmentId],
        is_paused: bool,
        is_addition_overtaken: bool,
        time_ms: u64,
    ) {
        let Some(ticket) = &mut self.records[train.0 as usize] else {
            return;
        };
        ticket.renewed_at_ms = time_ms;
        ticket.is_paused = is_paused;
        if ticket
            .entries
            .iter()
            .map(|entry| &entry.segment)
            .ne(segments)
        {
            expire_claim(ticket, time_ms);
            let entries = build_entries(layout, segments, &ticket.entries, is_addition_overtaken);
            let after = Ticket { entries, ..*ticket };
            self.replace_ticket(layout, after);
        }
    }

    /// Records that the ticket of `train` has delayed another train.
    pub fn record_claim(&mut self, train: TrainId, time_ms: u64) {
        if let Some(ticket) = &mut self.records[train.0 as usize] {
            expire_claim(ticket, time_ms);
            ticket.claimed_at_ms.get_or_insert(time_ms);
        }
    }

    /// Sets `is_overtaken` in each entry in `block`, which a request has taken with `rank`.
    pub fn record_grant(&mut self, layout: &Layout, block: BlockId, rank: u64, time_ms: u64) {
        for (number, train) in iter_block(&self.block_index, block) {
            let Some(ticket) = &mut self.records[train.0 as usize] else {
                continue;
            };
            expire_claim(ticket, time_ms);
            for entry in &mut ticket.entries {
                if layout.segment_block(entry.segment) == block {
                    entry.is_overtaken = number < rank;
                }
            }
        }
    }

    pub fn remove_ticket(&mut self, layout: &Layout, train: TrainId) {
        if let Some(ticket) = &self.records[train.0 as usize] {
            for block in iter_awaited_blocks(layout, ticket) {
                self.block_index[block.index() / SHARD_LENGTH].remove(&(
                    block,
                    ticket.number,
                    train,
                ));
            }
            self.records[train.0 as usize] = None;
        }
    }

    fn replace_ticket(&mut self, layout: &Layout, ticket: Ticket) {
        let train = ticket.train;
        self.remove_ticket(layout, train);
        for block in iter_awaited_blocks(layout, &ticket) {
            self.block_index[block.index() / SHARD_LENGTH].insert((block, ticket.number, train));
        }
        self.records[train.0 as usize] = Some(ticket);
    }
}

/// Returns the number and the train of each stored ticket with an entry in `block`, oldest first.
fn iter_block(index: &BlockIndex, block: BlockId) -> impl Iterator<Item = (u64, TrainId)> {
    index[block.index() / SHARD_LENGTH]
        .range((block, 0, TrainId(0))..)
        .take_while(move |&&(found_block, ..)| found_block == block)
        .map(|&(_, number, train)| (number, train))
}

pub fn iter_awaited_blocks(layout: &Layout, ticket: &Ticket) -> impl Iterator<Item = BlockId> {
    ticket
        .entries
        .iter()
        .map(|entry| layout.segment_block(entry.segment))
}

/// Each entry is overtaken if the entry of `previous` in its block is, or else by `is_addition_overtaken`.
fn build_entries(
    layout: &Layout,
    segments: &[SegmentId],
    previous: &[TicketEntry],
    is_addition_overtaken: bool,
) -> Vec<TicketEntry> {
    let build_entry = |&segment| TicketEntry {
        segment,
        is_overtaken: (previous.iter())
            .find(|entry| layout.segment_block(entry.segment) == layout.segment_block(segment))
            .map_or(is_addition_overtaken, |entry| entry.is_overtaken),
    };
    segments.iter().map(build_entry).collect()
}

fn is_live(ticket: &Ticket, time_ms: u64) -> bool {
    time_ms.saturating_sub(ticket.renewed_at_ms) <= TICKET_LIFETIME_MS
}

/// If this is true, no entry of `ticket` is overtaken, whatever its stored flag.
pub fn is_claim_expired(ticket: &Ticket, time_ms: u64) -> bool {
    ticket.claimed_at_ms.is_some_and(|claimed_at_ms| {
        time_ms.saturating_sub(claimed_at_ms) > CLAIM_DURATION_MS << ticket.expiry_count
    })
}

fn expire_claim(ticket: &mut Ticket, time_ms: u64) {
    if is_claim_expired(ticket, time_ms) {
        ticket.claimed_at_ms = None;
        ticket.expiry_count = MAX_CLAIM_EXPIRY_COUNT.min(ticket.expiry_count + 1);
        for entry in &mut ticket.entries {
            entry.is_overtaken = false;
        }
    }
}
