//! Decides which blocks are queued against a request (rule 25).

use std::collections::BTreeMap;
use std::iter::{Peekable, from_fn};

use crate::replay::authority::{
    BlockId, MAX_DEPENDENCY_COUNT, Obstacle, SegmentId, Ticket, TrainId, Version,
};
use smallvec::SmallVec;

use super::obstacles::TrainView;
use super::state::State;
use super::tickets::{is_claim_expired, iter_awaited_blocks};

/// The trains whose tickets claim one block, by ascending ticket number.
pub type Claimants = SmallVec<[TrainId; 8]>;

/// Memoized values by ascending train. It needs no allocation for a short queue.
#[derive(Default)]
struct Cache<T>(SmallVec<[(TrainId, T); 8]>);

impl<T: Copy> Cache<T> {
    fn get_or_compute(&mut self, train: TrainId, compute_value: impl FnOnce() -> T) -> T {
        match self.0.binary_search_by_key(&train, |&(key, _)| key) {
            Ok(index) => self.0[index].1,
            Err(index) => {
                let value = compute_value();
                self.0.insert(index, (train, value));
                value
            }
        }
    }
}

/// The queue as one request sees it. It evaluates each ticket at most once.
pub struct QueueView<'a> {
    state: &'a State,
    requester: TrainId,
    /// The results of [`compute_due_mask`].
    due_masks: Cache<Option<u64>>,
    /// The trains whose dependencies exceed the limit, or include the requester.
    rejected_trains: SmallVec<[TrainId; 8]>,
}

/// The dependencies found so far, and per visited block the tickets that are still to be examined.
struct DependencySearch<'a, Tickets: Iterator<Item = &'a Ticket>> {
    trains: SmallVec<[TrainId; MAX_DEPENDENCY_COUNT]>,
    remaining_tickets: BTreeMap<BlockId, Peekable<Tickets>>,
}

impl<'a> QueueView<'a> {
    pub fn new(state: &'a State, requester: TrainId) -> Self {
        Self {
            state,
            requester,
            due_masks: Cache::default(),
            rejected_trains: SmallVec::new(),
        }
    }

    /// Returns the oldest train whose ticket claims `block` against a request with `rank`, followed
    /// by the other such trains whose claim has not begun.
    ///
    /// A ticket depends on the older due ones in `block`, and so on all of their dependencies. One
    /// search therefore serves them all, and its first failure holds for every later ticket.
    pub fn list_claimants(&mut self, block: BlockId, rank: u64) -> Claimants {
        let state = self.state;
        let iter_tickets = |block| iter_leading_tickets(state, block);
        let (mut claimants, mut search) = (Claimants::new(), None);
        for ticket in iter_tickets(block).take_while(|ticket| ticket.number < rank) {
            let has_begun =
                ticket.claimed_at_ms.is_some() && !is_claim_expired(ticket, state.time_ms);
            if ticket.train == self.requester
                || (has_begun && !claimants.is_empty())
                || !self.is_due_for(ticket, block)
            {
                continue;
            }
            if self.rejected_trains.contains(&ticket.train) {
                break;
            }
            let search = search.get_or_insert_with(|| DependencySearch {
                trains: SmallVec::new(),
                remaining_tickets: BTreeMap::new(),
            });
            if !self.add_dependencies(search, ticket.train, iter_tickets) {
                self.rejected_trains.push(ticket.train);
                break;
            }
            claimants.push(ticket.train);
        }
        claimants
    }

    fn find_due_mask(&mut self, ticket: &Ticket) -> Option<u64> {
        (self.due_masks).get_or_compute(ticket.train, || compute_due_mask(self.state, ticket))
    }

    /// Tests whether `ticket` is due, and has an available entry in `block`.
    fn is_due_for(&mut self, ticket: &Ticket, block: BlockId) -> bool {
        self.find_due_mask(ticket).is_some_and(|mask| {
            iter_awaited_blocks(&self.state.configuration.layout, ticket)
                .position(|awaited| awaited == block)
                .is_some_and(|index| mask & (1 << index) != 0)
        })
    }

    /// Adds those of `waiter` to `search`. Returns false if they exceed [`MAX_DEPENDENCY_COUNT`], or
    /// include the requester.
    fn add_dependencies<Tickets: Iterator<Item = &'a Ticket>>(
        &mut self,
        search: &mut DependencySearch<'a, Tickets>,
        waiter: TrainId,
        iter_tickets: impl Fn(BlockId) -> Tickets,
    ) -> bool {
        let (state, requester) = (self.state, self.requester);
        let mut pending_trains = SmallVec::<[TrainId; MAX_DEPENDENCY_COUNT]>::from_slice(&[waiter]);
        while let Some(train) = pending_trains.pop() {
            let Some(ticket) = state.tickets.find_ticket(train, state.time_ms) else {
                continue;
            };
            for block in iter_awaited_blocks(&state.configuration.layout, ticket) {
                let remaining = (search.remaining_tickets.entry(block))
                    .or_insert_with(|| iter_tickets(block).peekable());
                let due_trains = from_fn(|| remaining.next_if(|it| it.number < ticket.number))
                    .filter(|older| self.find_due_mask(older).is_some())
                    .map(|older| older.train);
                let yield_order = state.trains.get_record(train).find_yield_order(block);
                let leader = yield_order.and_then(|order| order.leader);
                let holder = state.find_holder(block);
                for dependency in holder.into_iter().chain(leader).chain(due_trains) {
                    if search.trains.contains(&dependency) {
                        continue;
                    }
                    if dependency == requester || search.trains.len() == MAX_DEPENDENCY_COUNT {
                        return false;
                    }
                    search.trains.push(dependency);
                    pending_trains.push(dependency);
                }
            }
        }
        true
    }
}

/// Returns the tickets that count in `block`, oldest first.
fn iter_leading_tickets(state: &State, block: BlockId) -> impl Iterator<Item = &Ticket> {
    let max_count = if state.configuration.version >= Version::V5 {
        MAX_DEPENDENCY_COUNT + 1
    } else {
        usize::MAX
    };
    (state.tickets.iter_older(block, u64::MAX, state.time_ms)).take(max_count)
}

/// Returns a mask in which bit `i` is set if entry `i` is available, or `None` unless `ticket` is due.
fn compute_due_mask(state: &State, ticket: &Ticket) -> Option<u64> {
    if ticket.is_paused {
        return None;
    }
    compute_available_mask(state, ticket)
}

/// Like [`compute_due_mask`], but ignores `is_paused`.
pub fn compute_available_mask(state: &State, ticket: &Ticket) -> Option<u64> {
    let view = TrainView::new(state, ticket.train);
    let is_expired = is_claim_expired(ticket, state.time_ms);
    let mut mask = 0;
    for (index, entry) in ticket.entries.iter().enumerate() {
        match view.find_obstacle(entry.segment, state.time_ms) {
            None | Some(Obstacle::AwaitingClear) => mask |= 1 << index,
            _ if is_expired || !entry.is_overtaken => return None,
            Some(obstacle) if is_passing(state, &view, entry.segment, obstacle) => {}
            Some(_) => return None,
        }
    }
    Some(mask)
}

/// Tests whether an overtaken entry for `segment`, which has `obstacle`, is passing.
fn is_passing(state: &State, view: &TrainView, segment: SegmentId, obstacle: Obstacle) -> bool {
    let block = state.configuration.layout.segment_block(segment);
    // A yield order or a clamp is reported as `Held` too, but is a dispatcher obstacle.
    matches!(obstacle, Obstacle::Held { .. } | Obstacle::Occupied)
        && view.find_dispatcher_obstacle(block, segment).is_none()
        && state.find_holder(block).is_none_or(|holder| {
            state.trains.get_record(holder).is_active() && !TrainView::new(state, holder).has_stop()
        })
}
