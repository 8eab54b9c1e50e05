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
    /// The trains that wait for the requester, or for too many others.
    rejected_trains: Vec<TrainId>,
    /// Valid for one block's claimants.
    cursors: HashMap<BlockId, Cursor>,
}

/// A position among the waiters of a block.
#[derive(Clone, Copy, Default)]
struct Cursor {
    index: usize,
    /// The unexpired tickets below `index`.
    live_count: usize,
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
        cache.rejected_trains.clear();
        Self {
            tables,
            requester,
            cache,
        }
    }

    /// Returns the trains whose tickets claim `block`, oldest first, if it has `rank` in the request.
    /// After the first, it omits those whose claim is recorded already.
    pub fn list_claimants(&mut self, block: BlockId, rank: u64) -> Vec<TrainId> {
        let tables = self.tables;
        let mut claimants = Vec::new();
        // Each due ticket waits for the older ones, so its dependencies extend theirs.
        let mut dependencies = Dependencies::new();
        self.cache.cursors.clear();
        let mut cursor = Cursor::default();
        while let Some(ticket) = tables.advance_cursor(&mut cursor, block, rank) {
            let is_recorded =
                ticket.claimed_at_ms.is_some() && !is_claim_expired(ticket, tables.batch_time_ms);
            if ticket.train != self.requester
                && (claimants.is_empty() || !is_recorded)
                && let Some(mask) = self.find_due_mask(ticket)
                && let Some(index) = tables
                    .list_ticket_blocks(ticket)
                    .position(|other| other == block)
                && mask & (1 << index) != 0
            {
                if self.cache.rejected_trains.contains(&ticket.train)
                    || (self.collect_dependencies(&mut dependencies, ticket.train)).is_none()
                {
                    self.cache.rejected_trains.push(ticket.train);
                    break;
                }
                claimants.push(ticket.train);
            }
        }
        claimants
    }

    /// Returns the mask of the available entries of `ticket`, or `None` unless it is due.
    fn find_due_mask(&mut self, ticket: &Ticket) -> Option<u64> {
        if ticket.is_paused {
            return None;
        }
        let entry = self.cache.due_masks.entry(ticket.train);
        *entry.or_insert_with(|| self.tables.compute_available_mask(ticket))
    }

    /// Searches breadth first from `root`. Returns `None` on reaching the requester, or more than
    /// `MAX_DEPENDENCY_COUNT` trains.
    fn collect_dependencies(
        &mut self,
        dependencies: &mut Dependencies,
        root: TrainId,
    ) -> Option<()> {
        let tables = self.tables;
        let mut next_train = Some(root);
        let mut visited_count = dependencies.len();
        while let Some(train) = next_train {
            if let Some(ticket) = tables.tickets.get_ticket(train, tables.batch_time_ms) {
                for block in tables.list_ticket_blocks(ticket) {
                    if let Some(holder) = tables.find_holder(block) {
                        self.add_dependency(dependencies, holder)?;
                    }
                    let mut cursor = self.cache.cursors.get(&block).copied().unwrap_or_default();
                    while let Some(older) = tables.advance_cursor(&mut cursor, block, ticket.number)
                    {
                        if self.find_due_mask(older).is_some() {
                            self.add_dependency(dependencies, older.train)?;
                        }
                        self.cache.cursors.insert(block, cursor);
                    }
                }
                if let Some(order) = tables.yield_orders.get_order(train)
                    && let Some(leader) = order.leader
                    && tables
                        .list_ticket_blocks(ticket)
                        .any(|block| block == order.block)
                {
                    self.add_dependency(dependencies, leader)?;
                }
            }
            next_train = dependencies.get(visited_count).copied();
            visited_count += 1;
        }
        Some(())
    }

    fn add_dependency(&self, dependencies: &mut Dependencies, train: TrainId) -> Option<()> {
        let is_listed = train != self.requester
            && (dependencies.contains(&train) || dependencies.try_push(train).is_ok());
        is_listed.then_some(())
    }
}

type Dependencies = ArrayVec<TrainId, MAX_DEPENDENCY_COUNT>;

impl Tables {
    /// Returns the next ticket that counts in `block`, if its number is below `number_limit`.
    fn advance_cursor(
        &self,
        cursor: &mut Cursor,
        block: BlockId,
        number_limit: u64,
    ) -> Option<&Ticket> {
        let waiters = self.tickets.get_waiters(block);
        while cursor.live_count <= MAX_DEPENDENCY_COUNT {
            let &(_, train) = waiters.get(cursor.index).filter(|it| it.0 < number_limit)?;
            cursor.index += 1;
            if let Some(ticket) = self.tickets.get_ticket(train, self.batch_time_ms) {
                cursor.live_count += 1;
                return Some(ticket);
            }
        }
        None
    }

    pub(crate) fn list_ticket_blocks(&self, ticket: &Ticket) -> impl Iterator<Item = BlockId> {
        ticket
            .entries
            .iter()
            .map(|entry| self.get_block(entry.segment))
    }

    /// Whether no entry of `ticket` has an obstacle, or is queued for an older ticket.
    pub(crate) fn can_grant_entries(&self, ticket: &Ticket) -> bool {
        let context = self.build_obstacle_context(ticket.train, self.batch_time_ms);
        let mut cache = QueueCache::default();
        let mut search = QueueSearch::new(self, ticket.train, &mut cache);
        (ticket.entries.iter()).all(|entry| self.find_obstacle(&context, entry.segment).is_none())
            && (self.list_ticket_blocks(ticket))
                .all(|block| search.list_claimants(block, ticket.number).is_empty())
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
