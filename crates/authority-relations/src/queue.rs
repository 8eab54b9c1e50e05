//! The derived relations of rule 25: `due`, `waits_for` and its transitive closure.

use std::collections::{BTreeMap, BTreeSet};

use vumara_authority::{BlockId, MAX_DEPENDENCY_COUNT, Obstacle, Ticket, TrainId};

use crate::{schema::Database, tickets::project_blocks};

/// The queue as one request sees it. Each view is materialized only as far as the request reads it.
pub struct QueueView<'a> {
    database: &'a Database,
    is_due: BTreeMap<TrainId, bool>,
    /// The trains whose dependencies were found to be too many, or to include the requester.
    cannot_delay: BTreeSet<TrainId>,
}

/// A set of at most `MAX_DEPENDENCY_COUNT` trains, in insertion order.
struct Dependencies {
    trains: [TrainId; MAX_DEPENDENCY_COUNT],
    train_count: usize,
    /// Per block, the count of its oldest tickets that are already joined with `trains`.
    joined_counts: BTreeMap<BlockId, usize>,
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

    /// Whether an entry of `ticket` joins with an obstacle or a claimant.
    pub fn has_obstructed_entry(&self, ticket: &Ticket) -> bool {
        let requester = self.select_requester(ticket.train, self.time_ms);
        let mut queue = QueueView::new(self);
        ticket.entries.iter().any(|entry| {
            let block = self.configuration.layout.segment_block(entry.segment);
            (self.select_obstacle(&requester, entry.segment, block)).is_some()
                || !(queue.select_claimants(ticket.train, block, ticket.number)).is_empty()
        })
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
            cannot_delay: BTreeSet::new(),
        }
    }

    /// Returns the trains that claim `block` against a request of `train` with `rank`, oldest first.
    /// The later ones are listed only if they lack `claimed_at_ms`.
    pub fn select_claimants(&mut self, train: TrainId, block: BlockId, rank: u64) -> Vec<TrainId> {
        let database = self.database;
        let (mut claimants, mut closure) = (Vec::new(), None);
        let leading = self.select_leading(block, rank).iter();
        for ticket in leading.filter_map(|&(_, other)| database.tickets.get(other)) {
            if ticket.train == train
                || (!claimants.is_empty() && ticket.claimed_at_ms.is_some())
                || !self.test_due(ticket.train)
                || !(database.classify_entries(ticket))
                    .any(|(entry_block, is_available, _)| entry_block == block && is_available)
            {
                continue;
            }
            // A due ticket waits for all older ones, so the closures form a chain.
            let dependencies = closure.get_or_insert_with(|| Dependencies {
                trains: [train; MAX_DEPENDENCY_COUNT],
                train_count: 0,
                joined_counts: BTreeMap::new(),
            });
            if self.cannot_delay.contains(&ticket.train)
                || !self.can_delay_train(dependencies, ticket, train)
            {
                self.cannot_delay.insert(ticket.train);
                break;
            }
            claimants.push(ticket.train);
        }
        claimants
    }

    /// Returns the `(number, train)` of the tickets that count in `block` below `rank`, oldest first.
    fn select_leading(&self, block: BlockId, rank: u64) -> &'a [(u64, TrainId)] {
        let older = self.database.tickets.select_older(block, rank);
        &older[..older.len().min(MAX_DEPENDENCY_COUNT + 1)]
    }

    /// Whether `train` has a due ticket.
    fn test_due(&mut self, train: TrainId) -> bool {
        let database = self.database;
        *self.is_due.entry(train).or_insert_with(|| {
            (database.tickets.get(train))
                .is_some_and(|ticket| !ticket.is_paused && database.has_due_entries(ticket))
        })
    }

    /// Extends `dependencies` to those of `ticket`. Returns whether they are within their limit and
    /// exclude `train`.
    fn can_delay_train(
        &mut self,
        dependencies: &mut Dependencies,
        ticket: &Ticket,
        train: TrainId,
    ) -> bool {
        let mut waiter = ticket.train;
        let mut visited_count = dependencies.train_count;
        while self.join_awaited_trains(dependencies, waiter, train) {
            if visited_count == dependencies.train_count {
                return true;
            }
            waiter = dependencies.trains[visited_count];
            visited_count += 1;
        }
        false
    }

    /// Inserts every train that `waiter` directly waits for, unless one is `excluded` or does not fit.
    fn join_awaited_trains(
        &mut self,
        dependencies: &mut Dependencies,
        waiter: TrainId,
        excluded: TrainId,
    ) -> bool {
        let database = self.database;
        database.tickets.get(waiter).is_none_or(|ticket| {
            project_blocks(ticket, &database.configuration.layout).all(|block| {
                let leader = (database.yields.get(waiter))
                    .filter(|order| order.block == block)
                    .and_then(|order| order.leader);
                let older = self.select_leading(block, ticket.number);
                let joined_count = dependencies.joined_counts.entry(block).or_default();
                let unjoined = older.get(*joined_count..).unwrap_or_default();
                *joined_count += unjoined.len();
                (database.select_holder(block).into_iter())
                    .chain(leader)
                    .chain(
                        unjoined
                            .iter()
                            .map(|it| it.1)
                            .filter(|&it| self.test_due(it)),
                    )
                    .all(|other| other != excluded && dependencies.try_insert(other))
            })
        })
    }
}
