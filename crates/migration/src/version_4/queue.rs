//! Decides which blocks are queued against a request (rule 25).

use smallvec::SmallVec;
use vumara_authority::{BlockId, MAX_DEPENDENCY_COUNT, Obstacle, SegmentId, Ticket, TrainId};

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
    /// The results of [`can_delay`].
    delay_results: Cache<bool>,
}

impl<'a> QueueView<'a> {
    pub fn new(state: &'a State, requester: TrainId) -> Self {
        Self {
            state,
            requester,
            due_masks: Cache::default(),
            delay_results: Cache::default(),
        }
    }

    /// Returns the trains whose tickets claim `block` against a request with `rank`.
    pub fn list_claimants(&mut self, block: BlockId, rank: u64) -> Claimants {
        let Self {
            state, requester, ..
        } = *self;
        let is_claiming = |ticket: &&Ticket| {
            let compute_mask = || compute_due_mask(state, ticket);
            let Some(mask) = self.due_masks.get_or_compute(ticket.train, compute_mask) else {
                return false;
            };
            iter_awaited_blocks(&state.configuration.layout, ticket)
                .position(|awaited| awaited == block)
                .is_some_and(|index| mask & (1 << index) != 0)
                && self.delay_results.get_or_compute(ticket.train, || {
                    can_delay(state, ticket.train, requester, &mut self.due_masks)
                })
        };
        (state.tickets.iter_older(block, rank, state.time_ms))
            .filter(|ticket| ticket.train != requester)
            .filter(is_claiming)
            .map(|ticket| ticket.train)
            .collect()
    }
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

/// Tests whether `waiter` has at most [`MAX_DEPENDENCY_COUNT`] dependencies, none being `requester`.
fn can_delay(
    state: &State,
    waiter: TrainId,
    requester: TrainId,
    due_masks: &mut Cache<Option<u64>>,
) -> bool {
    let mut dependencies = SmallVec::<[TrainId; MAX_DEPENDENCY_COUNT]>::new();
    let mut pending_trains = SmallVec::<[TrainId; MAX_DEPENDENCY_COUNT]>::from_slice(&[waiter]);
    while let Some(train) = pending_trains.pop() {
        let Some(ticket) = state.tickets.find_ticket(train, state.time_ms) else {
            continue;
        };
        for block in iter_awaited_blocks(&state.configuration.layout, ticket) {
            let is_due = |older: &&Ticket| {
                let compute_mask = || compute_due_mask(state, older);
                due_masks
                    .get_or_compute(older.train, compute_mask)
                    .is_some()
            };
            let older_tickets = state
                .tickets
                .iter_older(block, ticket.number, state.time_ms);
            let due_trains = older_tickets.filter(is_due).map(|older| older.train);
            let yield_order = state.trains.get_record(train).find_yield_order(block);
            let leader = yield_order.and_then(|order| order.leader);
            let holder = state.find_holder(block);
            for dependency in holder.into_iter().chain(leader).chain(due_trains) {
                if dependencies.contains(&dependency) {
                    continue;
                }
                if dependency == requester || dependencies.len() == MAX_DEPENDENCY_COUNT {
                    return false;
                }
                dependencies.push(dependency);
                pending_trains.push(dependency);
            }
        }
    }
    true
}
