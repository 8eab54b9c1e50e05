//! Decides whether a block is queued against a request (rule 25).

use crate::BitsetAuthority;
use crate::mask::filter_bits;
use crate::planes::Plane;
use crate::tickets::PackedTicket;
use arrayvec::ArrayVec;
use std::collections::{BTreeMap, BTreeSet};
use vumara_authority::{BlockId, MAX_DEPENDENCY_COUNT, TrainId, TrainStatus};

impl BitsetAuthority {
    /// Returns the mask of the passing entries in the `ticket` of `train`, or `None` if an entry is
    /// neither available nor passing.
    pub(crate) fn evaluate_entries(&self, train: TrainId, ticket: &PackedTicket) -> Option<u64> {
        let masks = self.gather_obstacles(train, &ticket.segments, self.time_ms);
        let candidates = ticket.overtaken & (masks.rival | masks.occupied) & !masks.restricted;
        let passing = filter_bits(candidates, |index| {
            self.get_holder(ticket.blocks[index]).is_none_or(|holder| {
                self.trains[holder.0 as usize].status == TrainStatus::Active
                    && self.find_stop(holder).is_none()
            })
        });
        (masks.merge_unavailable() == passing).then_some(passing)
    }

    /// Whether the `ticket` of `train` has no entry with an obstacle or a claimant.
    pub(crate) fn is_unobstructed(&self, train: TrainId, ticket: &PackedTicket) -> bool {
        let masks = self.gather_obstacles(train, &ticket.segments, self.time_ms);
        let mut search = QueueSearch::new(self, train);
        masks.merge_unavailable() | masks.awaiting_clear == 0
            && (ticket.blocks.iter()).all(|&it| search.list_claimants(it, ticket.number).is_empty())
    }
}

/// How far the tickets of one block have been read.
#[derive(Default)]
struct BlockScan {
    ticket_count: usize,
    next_number: u64,
}

/// The dependencies of the due tickets of one block. Those of a ticket contain those of each older one.
#[derive(Default)]
struct DependencySet {
    trains: ArrayVec<TrainId, MAX_DEPENDENCY_COUNT>,
    scans: BTreeMap<BlockId, BlockScan>,
}

/// The search for one request. It evaluates a ticket at most once, and allocates only if a
/// requested block has an older ticket.
pub(crate) struct QueueSearch<'a> {
    authority: &'a BitsetAuthority,
    requester: TrainId,
    /// The results of [`BitsetAuthority::evaluate_entries`]. `None` also stands for a paused ticket.
    passing_masks: BTreeMap<TrainId, Option<u64>>,
    /// The trains that may not delay the requester.
    excluded_trains: BTreeSet<TrainId>,
}

impl<'a> QueueSearch<'a> {
    pub(crate) fn new(authority: &'a BitsetAuthority, requester: TrainId) -> Self {
        Self {
            authority,
            requester,
            passing_masks: BTreeMap::new(),
            excluded_trains: BTreeSet::new(),
        }
    }

    /// The oldest train whose ticket queues `block` against a request with `rank`, and then the other
    /// such trains that have no `claimed_at_ms`.
    pub(crate) fn list_claimants(&mut self, block: BlockId, rank: u64) -> Vec<TrainId> {
        let (authority, mut claimants) = (self.authority, Vec::new());
        if !authority.planes.get_bit(Plane::Awaited, block) {
            return claimants;
        }
        let mut dependencies = DependencySet::default();
        for train in BlockScan::default().read_older(authority, block, rank) {
            let ticket = &authority.tickets.by_train[train];
            if train == self.requester
                || (ticket.claimed_at_ms.is_some() && !claimants.is_empty())
                || (self.find_passing_mask(train))
                    .is_none_or(|passing| passing & ticket.select_block(block) != 0)
            {
                continue;
            }
            if self.excluded_trains.contains(&train)
                || !self.may_delay_requester(&mut dependencies, train)
            {
                self.excluded_trains.insert(train);
                break;
            }
            claimants.push(train);
        }
        claimants
    }

    /// The mask of the passing entries in the ticket of `train`, if that is due.
    fn find_passing_mask(&mut self, train: TrainId) -> Option<u64> {
        let authority = self.authority;
        *self.passing_masks.entry(train).or_insert_with(|| {
            let ticket = &authority.tickets.by_train[train];
            (!ticket.is_paused).then(|| authority.evaluate_entries(train, ticket))?
        })
    }

    /// Adds the dependencies of `train`. Returns whether they are within the limit and exclude the requester.
    fn may_delay_requester(&mut self, dependencies: &mut DependencySet, train: TrainId) -> bool {
        let (authority, requester) = (self.authority, self.requester);
        let DependencySet { trains, scans } = dependencies;
        let (mut next, mut visited_count) = (Some(train), trains.len());
        while let Some(waiting) = next {
            if let Some(ticket) = authority.tickets.by_train.get(waiting) {
                let order = authority.yield_orders.find_order(waiting);
                for &block in ticket.blocks.iter() {
                    let older = (scans.entry(block).or_default())
                        .read_older(authority, block, ticket.number)
                        .filter(|&other| self.find_passing_mask(other).is_some());
                    let holder = authority.get_holder(block);
                    let leader = order.and_then(|it| it.leader.filter(|_| it.block == block));
                    for other in holder.into_iter().chain(leader).chain(older) {
                        if other == requester
                            || (!trains.contains(&other) && trains.try_push(other).is_err())
                        {
                            return false;
                        }
                    }
                }
            }
            next = trains.get(visited_count).copied();
            visited_count += 1;
        }
        true
    }
}

impl BlockScan {
    /// Consumes the tickets that count in `block` and whose numbers are below `rank`, oldest first.
    fn read_older(
        &mut self,
        authority: &BitsetAuthority,
        block: BlockId,
        rank: u64,
    ) -> impl Iterator<Item = TrainId> {
        (authority.tickets.iter_waiting(block, self.next_number))
            .take(MAX_DEPENDENCY_COUNT + 1 - self.ticket_count)
            .take_while(move |&(number, _)| number < rank)
            .map(|(number, train)| {
                (self.ticket_count, self.next_number) = (self.ticket_count + 1, number + 1);
                train
            })
    }
}
