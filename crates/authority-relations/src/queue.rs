//! The derived relations of rule 25: `due`, `waits_for` and its transitive closure.

use std::collections::BTreeMap;

use vumara_authority::{BlockId, MAX_DEPENDENCY_COUNT, Obstacle, Ticket, TrainId};

use crate::{schema::Database, tickets::project_blocks};

/// The queue as one request sees it. Each view is materialized only as far as the request reads it.
pub struct QueueView<'a> {
    database: &'a Database,
    is_due: BTreeMap<TrainId, bool>,
    /// Per block, the count of its oldest tickets that were examined, and the due ones among them.
    due_by_block: BTreeMap<BlockId, (usize, Vec<&'a Ticket>)>,
}

/// A set of at most `MAX_DEPENDENCY_COUNT` trains, in insertion order.
struct Dependencies {
    trains: [TrainId; MAX_DEPENDENCY_COUNT],
    train_count: usize,
}

impl Dependencies {
    /// Inserts `train`. Returns false if that would exceed the capacity.
    fn try_insert(&mut self, train: TrainId) -> bool {
        if !self.trains[..self.train_count].contains(&train) {
            let Some(slot) = self.trains.get_mut(self.train_count) else {
                return false;
            };
            *slot = train;
            self.train_count += 1;
        }
        true
    }
}

impl Database {
    /// Whether each entry of `ticket` is available or passing, whatever its `is_paused`.
    pub fn has_due_entries(&self, ticket: &Ticket) -> bool {
        self.classify_entries(ticket).all(|(_, _, is_due)| is_due)
    }

    /// Returns `(block, is_available, is_due)` for each entry of `ticket`.
    fn classify_entries(&self, ticket: &Ticket) -> impl Iterator<Item = (BlockId, bool, bool)> {
        let requester = self.select_requester(ticket.train, self.time_ms);
        ticket.entries.iter().map(move |entry| {
            let block = self.configuration.layout.segment_block(entry.segment);
            let obstacle = self.select_obstacle(&requester, entry.segment, block);
            let is_available = matches!(obstacle, None | Some(Obstacle::AwaitingClear));
            let is_passing = entry.is_overtaken
                && (obstacle == Some(Obstacle::Occupied)
                    || (self.select_rival(ticket.train, entry.segment, block)).is_some())
                && self
                    .select_commanded_obstacle(&requester, entry.segment, block)
                    .is_none()
                && (self.select_holder(block)).is_none_or(|holder| self.is_running(holder));
            (block, is_available, is_available || is_passing)
        })
    }
}

impl<'a> QueueView<'a> {
    pub fn new(database: &'a Database) -> Self {
        Self {
            database,
            is_due: BTreeMap::new(),
            due_by_block: BTreeMap::new(),
        }
    }

    /// Returns the trains that claim `block` against a request of `train` with `rank`, oldest first.
    pub fn select_claimants(&mut self, train: TrainId, block: BlockId, rank: u64) -> Vec<TrainId> {
        let mut claimants = Vec::new();
        // A due ticket waits for all older ones, so any further one has too many dependencies.
        for index in 0..=MAX_DEPENDENCY_COUNT {
            let Some(ticket) = self.select_due(block, rank, index) else {
                break;
            };
            if ticket.train != train
                && (self.database.classify_entries(ticket))
                    .any(|(entry_block, is_available, _)| entry_block == block && is_available)
                && self.can_delay_train(ticket, train)
            {
                claimants.push(ticket.train);
            }
        }
        claimants
    }

    /// Returns the ticket at `index` among the due tickets in `block` below `rank`, oldest first.
    fn select_due(&mut self, block: BlockId, rank: u64, index: usize) -> Option<&'a Ticket> {
        let database = self.database;
        let older = database.tickets.select_older(block, rank);
        older.get(index)?;
        let (examined_count, due_tickets) = self.due_by_block.entry(block).or_default();
        while due_tickets.len() <= index {
            let &(_, train) = older.get(*examined_count)?;
            *examined_count += 1;
            let ticket = database.tickets.get(train)?;
            let is_due = || !ticket.is_paused && database.has_due_entries(ticket);
            if *self.is_due.entry(train).or_insert_with(is_due) {
                due_tickets.push(ticket);
            }
        }
        Some(due_tickets[index]).filter(|ticket| ticket.number < rank)
    }

    /// Whether the dependencies of `ticket` are within their limit and exclude `train`.
    fn can_delay_train(&mut self, ticket: &Ticket, train: TrainId) -> bool {
        let mut dependencies = Dependencies {
            trains: [train; MAX_DEPENDENCY_COUNT],
            train_count: 0,
        };
        let mut waiter = ticket.train;
        let mut visited_count = 0;
        while self.test_awaited_trains(waiter, |other| {
            other != train && dependencies.try_insert(other)
        }) {
            if visited_count == dependencies.train_count {
                return true;
            }
            waiter = dependencies.trains[visited_count];
            visited_count += 1;
        }
        false
    }

    /// Whether every train that `waiter` directly waits for satisfies `predicate`.
    fn test_awaited_trains(
        &mut self,
        waiter: TrainId,
        mut predicate: impl FnMut(TrainId) -> bool,
    ) -> bool {
        let database = self.database;
        database.tickets.get(waiter).is_none_or(|ticket| {
            project_blocks(ticket, &database.configuration.layout).all(|block| {
                let leader = (database.yields.get(waiter))
                    .filter(|order| order.block == block)
                    .and_then(|order| order.leader);
                let older = (0..).map_while(|index| self.select_due(block, ticket.number, index));
                (database.select_holder(block).into_iter())
                    .chain(leader)
                    .chain(older.map(|other| other.train))
                    .all(&mut predicate)
            })
        })
    }
}
