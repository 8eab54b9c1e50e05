//! Decides whether a block is queued against a request (rule 25).

use crate::BitsetAuthority;
use crate::mask::filter_bits;
use crate::planes::Plane;
use crate::tickets::PackedTicket;
use arrayvec::ArrayVec;
use std::collections::BTreeMap;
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
}

#[derive(Clone, Copy)]
struct DueEntry {
    number: u64,
    train: TrainId,
    is_available: bool,
}

/// The due tickets of one block whose numbers are below `next_number`, oldest first.
#[derive(Default)]
struct BlockScan {
    entries: Vec<DueEntry>,
    next_number: u64,
}

/// The search for one request. It evaluates a ticket at most once per block, and allocates only
/// if a requested block has an older ticket.
pub(crate) struct QueueSearch<'a> {
    authority: &'a BitsetAuthority,
    requester: TrainId,
    scans: BTreeMap<BlockId, BlockScan>,
}

impl<'a> QueueSearch<'a> {
    pub(crate) fn new(authority: &'a BitsetAuthority, requester: TrainId) -> Self {
        Self {
            authority,
            requester,
            scans: BTreeMap::new(),
        }
    }

    /// The trains whose tickets queue `block` against a request with `rank`, oldest first.
    pub(crate) fn list_claimants(&mut self, block: BlockId, rank: u64) -> Vec<TrainId> {
        let mut claimants = Vec::new();
        if !self.authority.planes.get_bit(Plane::Awaited, block) {
            return claimants;
        }
        // The due ticket at `index` has at least `index` dependencies.
        for index in 0..=MAX_DEPENDENCY_COUNT {
            let Some(entry) = self.find_due_entry(block, rank, index) else {
                break;
            };
            if entry.is_available
                && entry.train != self.requester
                && self.may_delay_requester(entry.train)
            {
                claimants.push(entry.train);
            }
        }
        claimants
    }

    /// The due ticket at `index` among those of `block` whose numbers are below `rank`.
    fn find_due_entry(&mut self, block: BlockId, rank: u64, index: usize) -> Option<DueEntry> {
        let authority = self.authority;
        let find_next = |first_number| {
            let next = authority.tickets.iter_waiting(block, first_number).next();
            next.filter(|(number, _)| *number < rank)
        };
        find_next(0)?;
        let scan = self.scans.entry(block).or_default();
        while scan.entries.len() <= index {
            let (number, train) = find_next(scan.next_number)?;
            scan.next_number = number + 1;
            let ticket = &authority.tickets.by_train[&train];
            if !ticket.is_paused
                && let Some(passing) = authority.evaluate_entries(train, ticket)
            {
                let is_available = passing & ticket.select_block(block) == 0;
                scan.entries.push(DueEntry {
                    number,
                    train,
                    is_available,
                });
            }
        }
        Some(scan.entries[index]).filter(|entry| entry.number < rank)
    }

    /// Whether the dependencies of `train` are within the limit and exclude the requester.
    fn may_delay_requester(&mut self, train: TrainId) -> bool {
        let (authority, requester) = (self.authority, self.requester);
        let mut dependencies = ArrayVec::<TrainId, MAX_DEPENDENCY_COUNT>::new();
        let (mut next, mut visited_count) = (Some(train), 0);
        while let Some(waiting) = next {
            if let Some(ticket) = authority.tickets.by_train.get(&waiting) {
                let order = authority.yield_orders.find_order(waiting);
                for &block in ticket.blocks.iter() {
                    let older =
                        (0..).map_while(|index| self.find_due_entry(block, ticket.number, index));
                    let holder = authority.get_holder(block);
                    let leader = order.and_then(|it| it.leader.filter(|_| it.block == block));
                    for other in
                        (holder.into_iter().chain(leader)).chain(older.map(|entry| entry.train))
                    {
                        if other == requester
                            || (!dependencies.contains(&other)
                                && dependencies.try_push(other).is_err())
                        {
                            return false;
                        }
                    }
                }
            }
            next = dependencies.get(visited_count).copied();
            visited_count += 1;
        }
        true
    }
}
