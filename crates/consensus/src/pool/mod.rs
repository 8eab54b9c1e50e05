//! The inputs that this replica has authenticated and that are not yet final.
//!
//! Each slot has a fixed entry in one table, and bit sets name those that wait for the next set. So a
//! resent input is not queued twice, and a newer report replaces an older one. The table is far larger
//! than a cache, so each step of an input reads only its entry, and prefetches it.

mod arrival_queue;
mod entry;
mod payloads;
mod selection;
mod share;
mod slot_set;
#[cfg(test)]
mod tests;

use crate::timing::{MAX_ARRIVAL_SKEW, MAX_COMMAND_ARRIVAL_SKEW, PERIOD_TICKS};
use crate::{Limits, Micros};
use arrival_queue::ArrivalQueue;
use entry::{Entry, Flag, State, is_settled_by};
use payloads::Payloads;
use share::MAX_TURN;
pub(crate) use share::Share;
use slot_set::SlotSet;

use std::collections::VecDeque;
use vumara_protocol::prefetch::{prefetch_item, visit_prefetched};
use vumara_protocol::{DeviceClass, DeviceRoster, InputHeader, InputKind, InputList, InputRef};

/// An input is listed in at least this many periods, before it waits for its device to resend it.
const MIN_LISTING_COUNT: u8 = 2;

/// Where an input waits for the next set, in descending order of priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Queue {
    /// An input of a dispatcher.
    Command,
    /// A changed report.
    Urgent,
    /// An input of a train.
    Request,
    /// Any other input, after its turn in the [`ArrivalQueue`].
    Admitted,
}

const PRIORITY_QUEUES: [Queue; 3] = [Queue::Command, Queue::Urgent, Queue::Request];

#[inline]
fn get_slot(header: &InputHeader) -> usize {
    header.slot() as usize
}

#[derive(Debug)]
pub(crate) struct Pool {
    limits: Limits,
    roster: DeviceRoster,
    /// Of the opens and of the other inputs, by device. Opens are rare, so keeping them apart
    /// halves the pages that a tick touches.
    entries: [Vec<Entry>; 2],
    payloads: Payloads,
    /// In how many periods an input is listed while it lacks 2 other listings, and the same for a command.
    max_listing_counts: [u8; 2],
    /// By [`Queue`], the slots that are [`State::Queued`].
    queues: [SlotSet; 4],
    arrivals: ArrivalQueue,
    /// The number of slots that are [`State::Arrived`].
    arrived_count: usize,
    /// The slots whose inputs were shed, by when they arrive again.
    shed_runs: VecDeque<(Micros, VecDeque<u32>)>,
    /// `None` if this replica lists everything at once.
    pub(crate) share: Option<Share>,
    /// By turn, the slots whose turn began with each tick.
    turns: [VecDeque<(u64, Vec<u32>)>; MAX_TURN],
    /// The slots with priority that each tick left to other owners.
    urgent_turns: VecDeque<(u64, Vec<u32>)>,
    /// The reports that were dropped, or that a newer one replaced, before they were listed.
    pub(crate) shed_count: u64,
    /// The inputs without priority that got their turn with the last set.
    pub(crate) admitted_count: usize,
    /// The next set may have this multiple of [`Limits::max_set_inputs`], within the same bytes.
    pub(crate) set_limit_factor: usize,
}

impl Pool {
    pub(crate) fn new(roster: DeviceRoster, limits: Limits, share: Option<Share>) -> Self {
        let mut pool = Self {
            limits,
            roster,
            entries: Default::default(),
            payloads: Payloads::default(),
            max_listing_counts: [MIN_LISTING_COUNT; 2],
            queues: Default::default(),
            share,
            arrivals: ArrivalQueue::default(),
            arrived_count: 0,
            shed_runs: VecDeque::new(),
            turns: Default::default(),
            urgent_turns: VecDeque::new(),
            shed_count: 0,
            admitted_count: 0,
            set_limit_factor: 1,
        };
        pool.grow_to(roster.device_count() as usize);
        pool
    }

    fn grow_to(&mut self, device_count: usize) {
        (self.entries.iter_mut())
            .for_each(|entries| entries.resize(device_count, Entry::default()));
        (self.queues.iter_mut()).for_each(|slots| slots.grow_to(2 * device_count));
    }

    /// Lets the listings of an unmatched input cover the skew of its arrivals, at ticks of `interval`.
    pub(crate) fn set_tick_interval(&mut self, interval: Micros) {
        self.max_listing_counts = [MAX_ARRIVAL_SKEW, MAX_COMMAND_ARRIVAL_SKEW].map(|skew| {
            u8::try_from(1 + skew.div_ceil(PERIOD_TICKS * interval)).unwrap_or(u8::MAX)
        });
    }

    /// The number of inputs that wait to be listed.
    pub(crate) fn count_waiting(&self) -> usize {
        self.arrived_count + self.queues.iter().map(SlotSet::len).sum::<usize>()
    }

    /// The number of inputs without priority that wait for their turn.
    pub(crate) fn count_arrived(&self) -> usize {
        self.arrived_count
    }

    #[inline]
    fn select_queue(&self, header: &InputHeader) -> Queue {
        match header.kind {
            InputKind::Report if header.is_unchanged_report() => Queue::Admitted,
            InputKind::Report => Queue::Urgent,
            InputKind::Open => match self.roster.classify_device(header.device) {
                Some(DeviceClass::Sensor(_)) => Queue::Admitted,
                Some(DeviceClass::Dispatcher(_)) => Queue::Command,
                _ => Queue::Request,
            },
            InputKind::Request => Queue::Request,
            InputKind::Command => Queue::Command,
        }
    }

    #[inline]
    fn prefetch_entry(&self, slot: usize) {
        prefetch_item(&self.entries[slot % 2], slot / 2);
    }

    /// Calls `visit` with each of `slots`. The cache misses of their entries overlap.
    #[inline]
    fn visit_slots(&mut self, slots: &[u32], visit: impl FnMut(&mut Self, usize)) {
        let slots = slots.iter().map(|slot| *slot as usize);
        visit_prefetched(self, slots, Self::prefetch_entry, visit);
    }

    #[inline]
    fn get_entry(&mut self, slot: usize) -> &mut Entry {
        &mut self.entries[slot % 2][slot / 2]
    }

    /// Changes the state of `slot`, and keeps the queues and `arrived_count` consistent with it.
    #[inline(always)]
    fn set_state(&mut self, slot: usize, state: State) {
        let previous = *self.get_entry(slot);
        self.get_entry(slot).set_state(state);
        if previous.has_state(State::Arrived) {
            self.arrived_count -= 1;
        } else if previous.has_state(State::Queued) {
            self.queues[self.select_queue(&previous.header) as usize].remove(slot);
        }
        if state == State::Queued {
            self.queues[self.select_queue(&previous.header) as usize].insert(slot);
        } else if state == State::Arrived {
            self.arrived_count += 1;
            if !self.get_entry(slot).replace_flag(Flag::HasPosition, true) {
                self.arrivals.push_slot(slot);
            }
        }
    }

    /// Drops the input of `slot`, and leaves `header` as its last final one.
    #[inline(always)]
    fn close_slot(&mut self, slot: usize, header: InputHeader) {
        self.set_state(slot, State::Closed);
        let entry = self.get_entry(slot);
        (entry.header, entry.unmatched_count) = (header, 0);
        if let Some(id) = entry.payload.take() {
            self.payloads.remove(id);
        }
    }

    /// Pools authenticated `inputs`. A device that was added to the roster gets its slots here.
    pub(crate) fn add_inputs(&mut self, inputs: &InputList, applied_tick: u64) {
        let prefetch = |pool: &Self, input: InputRef<'_>| {
            pool.prefetch_entry(get_slot(&input.header));
            if input.header.kind == InputKind::Request {
                pool.queues[Queue::Request as usize].prefetch_slot(get_slot(&input.header));
            }
        };
        visit_prefetched(self, inputs.iter(), prefetch, |pool, input| {
            let (header, slot) = (input.header, get_slot(&input.header));
            if slot / 2 >= pool.entries[0].len() {
                pool.grow_to(slot / 2 + 1);
            } else if !pool.get_entry(slot).is_replaced_by(&header, applied_tick) {
                let held = pool.get_entry(slot);
                if held.has_state(State::Listed) && held.header == header {
                    held.replace_flag(Flag::IsResent, true);
                }
                return;
            }
            let held = pool.get_entry(slot);
            held.replace_flag(Flag::IsResent, false);
            if held.is_open() {
                if held.header != header {
                    held.replace_flag(Flag::HasLostInput, true);
                }
                let was_queued = held.has_state(State::Arrived) || held.has_state(State::Queued);
                pool.shed_count += u64::from(was_queued && header.kind == InputKind::Report);
            }
            pool.close_slot(slot, header);
            pool.get_entry(slot).payload = pool.payloads.insert(input.payload);
            match pool.select_queue(&header) {
                Queue::Admitted => pool.set_state(slot, State::Arrived),
                _ => pool.set_state(slot, State::Queued),
            }
        });
    }

    /// Records the inputs of a final batch. That only keeps them out of later sets: execution
    /// ignores duplicates.
    pub(crate) fn mark_final(&mut self, headers: &[InputHeader]) {
        let prefetch = |pool: &Self, header: &InputHeader| pool.prefetch_entry(get_slot(header));
        visit_prefetched(self, headers.iter(), prefetch, |pool, header| {
            let slot = get_slot(header);
            let Some(held) = pool.entries[slot % 2].get_mut(slot / 2) else {
                return;
            };
            held.replace_flag(Flag::HasLostInput, false);
            let is_settled = !held.is_open() || is_settled_by(&held.header, header);
            if is_settled || held.has_state(State::Arrived) {
                held.replace_flag(Flag::IsUnserved, false);
            }
            if is_settled {
                pool.close_slot(slot, *header);
            }
            // An input that was final before its session opened settles nothing in that session.
            if header.kind == InputKind::Open && !pool.get_entry(slot + 1).is_open() {
                pool.close_slot(slot + 1, InputHeader::default());
            }
        });
    }

    /// Lets listed inputs wait again, because their set was excluded or, with `is_unmatched`, their
    /// period has ended without 2 other listings.
    pub(crate) fn requeue_inputs(
        &mut self,
        headers: impl Iterator<Item = InputHeader>,
        is_unmatched: bool,
    ) {
        for header in headers {
            let slot = get_slot(&header);
            let Some(entry) = self.entries[slot % 2].get_mut(slot / 2) else {
                continue;
            };
            if entry.has_state(State::Listed) && entry.header == header {
                entry.unmatched_count = entry.unmatched_count.saturating_add(is_unmatched.into());
                if entry.replace_flag(Flag::IsResent, false)
                    || entry.unmatched_count
                        < self.max_listing_counts[usize::from(header.kind == InputKind::Command)]
                {
                    self.set_state(slot, State::Queued);
                }
            }
        }
    }

    /// Drops the waiting inputs, most of which are in batches that this replica skipped. Their
    /// devices resend the others.
    pub(crate) fn drop_waiting(&mut self) {
        for slot in 0..2 * self.entries[0].len() {
            let entry = self.get_entry(slot);
            entry.replace_flag(Flag::HasPosition, false);
            entry.replace_flag(Flag::IsUnserved, false);
            if entry.is_waiting() {
                self.close_slot(slot, InputHeader::default());
            }
        }
        self.arrivals.clear();
        self.turns = Default::default();
    }
}
