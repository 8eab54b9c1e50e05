//! Decides for which train a block is queued (rule 25).

use std::collections::HashMap;

use arrayvec::ArrayVec;
use vumara_authority::{
    BlockId, MAX_DEPENDENCY_COUNT, Obstacle, SegmentId, Ticket, TrainId, TrainStatus,
};

use crate::Tables;
use crate::tickets::is_claim_expired;

/// Results by train that are valid for one request. Only the capacity is reused by the next one.
#[derive(Clone, Default)]
pub(crate) struct QueueCache {
    due_masks: HashMap<TrainId, Option<u64>>,
    may_delay: HashMap<TrainId, bool>,
}

/// Evaluates the tickets against one request of `requester`.
pub(crate) struct QueueSearch<'a> {
    tables: &'a Tables,
    requester: TrainId,
    cache: &'a mut QueueCache,
}

impl<'a> QueueSearch<'a> {
    pub fn new(tables: &'a Tables, requester: TrainId, cache: &'a mut QueueCache) -> Self {
        cache.due_masks.clear();
        cache.may_delay.clear();
        Self {
            tables,
            requester,
            cache,
        }
    }

    /// Returns the trains whose tickets claim `block`, oldest first, if it has `rank` in the request.
    pub fn list_claimants(&mut self, block: BlockId, rank: u64) -> Vec<TrainId> {
        let tables = self.tables;
        let mut tickets = Vec::new();
        for ticket in tables
            .tickets
            .list_older_tickets(block, rank, tables.batch_time_ms)
        {
            if ticket.train != self.requester
                && let Some(mask) = self.find_due_mask(ticket)
                && let Some(index) = tables
                    .list_ticket_blocks(ticket)
                    .position(|other| other == block)
                && mask & (1 << index) != 0
                && self.may_delay_requester(ticket)
            {
                tickets.push(ticket);
            }
        }
        tickets.sort_by_key(|ticket| ticket.number);
        tickets.iter().map(|ticket| ticket.train).collect()
    }

    /// Returns the mask of the available entries of `ticket`, or `None` unless it is due.
    fn find_due_mask(&mut self, ticket: &Ticket) -> Option<u64> {
        if ticket.is_paused {
            return None;
        }
        let entry = self.cache.due_masks.entry(ticket.train);
        *entry.or_insert_with(|| self.tables.compute_available_mask(ticket))
    }

    fn may_delay_requester(&mut self, ticket: &Ticket) -> bool {
        if let Some(&may_delay) = self.cache.may_delay.get(&ticket.train) {
            return may_delay;
        }
        let may_delay = self.collect_dependencies(ticket.train).is_some();
        self.cache.may_delay.insert(ticket.train, may_delay);
        may_delay
    }

    /// Searches breadth first from `root`. Returns `None` on reaching the requester, or more than
    /// `MAX_DEPENDENCY_COUNT` trains.
    fn collect_dependencies(&mut self, root: TrainId) -> Option<Dependencies> {
        let tables = self.tables;
        let mut dependencies = Dependencies::new();
        let mut next_train = Some(root);
        let mut visited_count = 0;
        while let Some(train) = next_train {
            if let Some(ticket) = tables.tickets.get_ticket(train, tables.batch_time_ms) {
                for block in tables.list_ticket_blocks(ticket) {
                    if let Some(holder) = tables.find_holder(block) {
                        self.add_dependency(&mut dependencies, holder)?;
                    }
                }
                if let Some(order) = tables.yield_orders.get_order(train)
                    && let Some(leader) = order.leader
                    && tables
                        .list_ticket_blocks(ticket)
                        .any(|block| block == order.block)
                {
                    self.add_dependency(&mut dependencies, leader)?;
                }
                for older in tables.list_preceding_tickets(ticket) {
                    if self.find_due_mask(older).is_some() {
                        self.add_dependency(&mut dependencies, older.train)?;
                    }
                }
            }
            next_train = dependencies.get(visited_count).copied();
            visited_count += 1;
        }
        Some(dependencies)
    }

    fn add_dependency(&self, dependencies: &mut Dependencies, train: TrainId) -> Option<()> {
        let is_listed = train != self.requester
            && (dependencies.contains(&train) || dependencies.try_push(train).is_ok());
        is_listed.then_some(())
    }
}

type Dependencies = ArrayVec<TrainId, MAX_DEPENDENCY_COUNT>;

impl Tables {
    pub(crate) fn list_ticket_blocks(&self, ticket: &Ticket) -> impl Iterator<Item = BlockId> {
        ticket
            .entries
            .iter()
            .map(|entry| self.get_block(entry.segment))
    }

    /// Returns each ticket that is older than `ticket`, once per block that the two share.
    pub(crate) fn list_preceding_tickets(&self, ticket: &Ticket) -> impl Iterator<Item = &Ticket> {
        self.list_ticket_blocks(ticket).flat_map(|block| {
            self.tickets
                .list_older_tickets(block, ticket.number, self.batch_time_ms)
        })
    }

    /// Returns `None` unless each entry of `ticket` is available or passing. Bit `i` of the mask is
    /// set if entry `i` is available.
    pub(crate) fn compute_available_mask(&self, ticket: &Ticket) -> Option<u64> {
        let train = ticket.train;
        let context = self.build_obstacle_context(train, self.batch_time_ms);
        let is_expired = is_claim_expired(ticket, self.batch_time_ms);
        let has_rival = |segment: SegmentId| self.find_rival(train, segment).is_some();
        let may_become_available = |segment: SegmentId| {
            let block = self.get_block(segment);
            let passage = self.passages.get_passage(train, block);
            self.find_imposed_obstacle(&context, segment, passage)
                .is_none()
                && self.find_holder(block).is_none_or(|holder| {
                    self.trains.get_status(holder) == TrainStatus::Active
                        && self.find_stop(holder).is_none()
                })
        };
        let mut mask = 0;
        for (index, entry) in ticket.entries.iter().enumerate() {
            let is_passing =
                || entry.is_overtaken && !is_expired && may_become_available(entry.segment);
            match self.find_obstacle(&context, entry.segment) {
                None | Some(Obstacle::AwaitingClear) => mask |= 1 << index,
                Some(Obstacle::Occupied) if is_passing() => {}
                // A yield order or a clamp also gives `Held`, but without a rival.
                Some(Obstacle::Held { .. }) if has_rival(entry.segment) && is_passing() => {}
                Some(_) => return None,
            }
        }
        Some(mask)
    }
}
