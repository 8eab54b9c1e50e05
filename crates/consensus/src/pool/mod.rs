//! The inputs that this replica has authenticated and that are not yet final.
//!
//! Each slot has a fixed entry in one table, and bit sets name those that wait to be listed. So a
//! resent input is not queued twice, and a newer report replaces an older one.

mod arrival_queue;
mod payloads;
mod selection;
mod share;
mod slot_set;
#[cfg(test)]
mod tests;

use crate::timing::{MAX_ARRIVAL_SKEW, MAX_COMMAND_ARRIVAL_SKEW, PERIOD_TICKS, WINDOW_TICKS};
use crate::{Limits, Micros};
use arrival_queue::ArrivalQueue;
use payloads::{PayloadId, Payloads};
use share::MAX_TURN;
pub(crate) use share::Share;
use slot_set::SlotSet;

use std::collections::VecDeque;
use vumara_protocol::prefetch::{prefetch_item, visit_prefetched};
use vumara_protocol::{
    DeviceClass, DeviceRoster, InputHeader, InputKind, InputList, InputRef, REPORT_CHANGED_FLAG,
};

/// An input is listed in at least this many periods, before it waits for its device to resend it.
const MIN_LISTING_COUNT: u8 = 2;

/// A slot's newest input that is not final, or else its last final one.
#[derive(Clone, Copy, Debug, Default)]
#[repr(align(32))]
struct Entry {
    header: InputHeader,
    payload: Option<PayloadId>,
    /// The low bits of the number of the period that listed it last.
    listed_period: u16,
    unmatched_count: u8,
    state: State,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum State {
    /// The input is final, or the slot never had one.
    #[default]
    Closed,
    /// It is in one [`Queue`], or waits for the outcome of the listings of other owners.
    Waiting,
    Listed,
    /// An overload has left it for the next report to supersede. Its resends would renew that overload.
    Shed,
}

fn get_period(tick: u64) -> u16 {
    tick.div_ceil(PERIOD_TICKS) as u16
}

/// What an input waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Queue {
    /// The next set, with priority: an input of a dispatcher.
    Command,
    /// The same for a changed report.
    Urgent,
    /// The same for an input of a train.
    Request,
    /// The next set, after those.
    Admitted,
    /// Its turn in the [`ArrivalQueue`].
    Arrived,
}

const PRIORITY_QUEUES: [Queue; 3] = [Queue::Command, Queue::Urgent, Queue::Request];

/// Returns whether `header` is obsolete once `other` is final. Only an input of the same keys and
/// session counts, so that neither revoked keys nor a wrong session can lock a device out.
#[inline]
fn is_settled_by(header: &InputHeader, other: &InputHeader) -> bool {
    match header.kind {
        InputKind::Open => header == other,
        _ => {
            (header.generation, header.session) == (other.generation, other.session)
                && header.sequence <= other.sequence
        }
    }
}

impl Entry {
    #[inline]
    fn is_open(&self) -> bool {
        self.state != State::Closed
    }

    /// Returns whether the input is listed, in a period that has ended by `applied_tick`.
    fn is_listing_over(&self, applied_tick: u64) -> bool {
        let period_lead = (self.listed_period).wrapping_sub(get_period(applied_tick + 1));
        self.state == State::Listed && u64::from(period_lead) > WINDOW_TICKS.div_ceil(PERIOD_TICKS)
    }

    /// Opens have no order among themselves. A failed open leaves no state to answer from, so each
    /// of its arrivals is ordered again. A resent input is listed again once its period has ended.
    /// An input that a period has left unmatched no longer keeps out one of older keys or an older session.
    #[inline]
    fn is_replaced_by(&self, arrival: &InputHeader, applied_tick: u64) -> bool {
        let held = &self.header;
        match (arrival.kind, self.is_open()) {
            (_, true) if arrival == held => self.is_listing_over(applied_tick),
            (_, true)
                if (arrival.generation, arrival.session) != (held.generation, held.session)
                    && (self.unmatched_count > 0 || self.is_listing_over(applied_tick)) =>
            {
                true
            }
            (InputKind::Open, true) => arrival.generation >= held.generation,
            (InputKind::Open, false) => true,
            (_, true) => arrival.version() > held.version(),
            (_, false) => !is_settled_by(arrival, held),
        }
    }
}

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
    /// By [`Queue`], the slots that wait to be listed.
    waiting: [SlotSet; 5],
    arrivals: ArrivalQueue,
    /// The slots that have lost an input since their last final one.
    shed: SlotSet,
    /// The slots whose inputs were shed, by when they arrive again.
    shed_runs: VecDeque<(Micros, VecDeque<u32>)>,
    /// `None` if this replica lists everything at once.
    pub(crate) share: Option<Share>,
    /// With a share, the slots that were admitted and have had no final input since.
    unserved: SlotSet,
    /// By turn, the slots whose turn began with each tick.
    turns: [VecDeque<(u64, Vec<u32>)>; MAX_TURN],
    /// The slots with priority that each tick left to other owners.
    urgent_turns: VecDeque<(u64, Vec<u32>)>,
    /// The reports that were dropped, or that a newer one replaced, before they were listed.
    pub(crate) shed_count: u64,
}

impl Pool {
    pub(crate) fn new(roster: DeviceRoster, limits: Limits, share: Option<Share>) -> Self {
        let mut pool = Self {
            limits,
            roster,
            entries: Default::default(),
            payloads: Payloads::default(),
            max_listing_counts: [MIN_LISTING_COUNT; 2],
            waiting: Default::default(),
            share,
            arrivals: ArrivalQueue::default(),
            shed: SlotSet::default(),
            shed_runs: VecDeque::new(),
            unserved: SlotSet::default(),
            turns: Default::default(),
            urgent_turns: VecDeque::new(),
            shed_count: 0,
        };
        pool.grow_to(roster.device_count() as usize);
        pool
    }

    fn grow_to(&mut self, device_count: usize) {
        (self.entries.iter_mut())
            .for_each(|entries| entries.resize(device_count, Entry::default()));
        (self.waiting.iter_mut()).for_each(|slots| slots.grow_to(2 * device_count));
        self.arrivals.grow_to(2 * device_count);
        self.unserved.grow_to(2 * device_count);
        self.shed.grow_to(2 * device_count);
    }

    /// Lets the listings of an unmatched input cover the skew of its arrivals, at ticks of `interval`.
    pub(crate) fn set_tick_interval(&mut self, interval: Micros) {
        self.max_listing_counts = [MAX_ARRIVAL_SKEW, MAX_COMMAND_ARRIVAL_SKEW].map(|skew| {
            u8::try_from(1 + skew.div_ceil(PERIOD_TICKS * interval)).unwrap_or(u8::MAX)
        });
    }

    /// The number of inputs that wait to be listed.
    pub(crate) fn count_waiting(&self) -> usize {
        self.waiting.iter().map(SlotSet::len).sum()
    }

    #[inline]
    fn find_priority_queue(&self, header: &InputHeader) -> Option<Queue> {
        match header.kind {
            InputKind::Report => (header.value & REPORT_CHANGED_FLAG != 0).then_some(Queue::Urgent),
            InputKind::Open => match self.roster.classify_device(header.device) {
                Some(DeviceClass::Sensor(_)) => None,
                Some(DeviceClass::Dispatcher(_)) => Some(Queue::Command),
                _ => Some(Queue::Request),
            },
            InputKind::Request => Some(Queue::Request),
            InputKind::Command => Some(Queue::Command),
        }
    }

    #[inline]
    fn prefetch_entry(&self, slot: usize) {
        prefetch_item(&self.entries[slot % 2], slot / 2);
        self.arrivals.prefetch_slot(slot);
        self.waiting[Queue::Arrived as usize].prefetch_slot(slot);
        self.unserved.prefetch_slot(slot);
    }

    /// Calls `visit` with each input, and its slot's entry if it has one. The cache misses overlap.
    #[inline]
    fn visit_inputs<'a>(
        &mut self,
        inputs: impl Iterator<Item = InputRef<'a>> + Clone,
        mut visit: impl FnMut(&mut Self, InputRef<'a>, Option<Entry>),
    ) {
        let prefetch =
            |pool: &Self, input: InputRef<'a>| pool.prefetch_entry(get_slot(&input.header));
        visit_prefetched(self, inputs, prefetch, |pool, input| {
            let slot = get_slot(&input.header);
            let entry = pool.entries[slot % 2].get(slot / 2).copied();
            visit(pool, input, entry);
        });
    }

    #[inline]
    fn get_entry(&mut self, slot: usize) -> &mut Entry {
        &mut self.entries[slot % 2][slot / 2]
    }

    #[inline]
    fn get_waiting(&mut self, queue: Queue) -> &mut SlotSet {
        &mut self.waiting[queue as usize]
    }

    #[inline]
    fn queue_arrival(&mut self, slot: usize) {
        self.get_waiting(Queue::Arrived).insert(slot);
        self.arrivals.push_slot(slot);
    }

    /// Lets the input of `entry` wait for the next set.
    fn requeue_slot(&mut self, slot: usize, entry: &Entry) {
        let queue = (self.find_priority_queue(&entry.header)).unwrap_or(Queue::Admitted);
        self.get_waiting(queue).insert(slot);
    }

    /// Replaces the entry of `slot`, and returns whether the previous input was still waiting.
    #[inline(always)]
    fn replace_entry(&mut self, slot: usize, entry: Entry) -> bool {
        let previous = std::mem::replace(self.get_entry(slot), entry);
        if let Some(id) = previous.payload {
            self.payloads.remove(id);
        }
        previous.state == State::Waiting
            && match self.find_priority_queue(&previous.header) {
                Some(queue) => self.get_waiting(queue).remove(slot),
                None => [Queue::Arrived, Queue::Admitted]
                    .into_iter()
                    .any(|queue| self.get_waiting(queue).remove(slot)),
            }
    }

    /// Pools authenticated `inputs`. A device that was added to the roster gets its slots here.
    pub(crate) fn add_inputs(&mut self, inputs: &InputList, applied_tick: u64) {
        self.visit_inputs(inputs.iter(), |pool, input, held| {
            let (header, slot) = (input.header, get_slot(&input.header));
            match held {
                Some(held) if !held.is_replaced_by(&header, applied_tick) => return,
                Some(_) => {}
                None => pool.grow_to(slot / 2 + 1),
            }
            let entry = Entry {
                header,
                payload: pool.payloads.insert(input.payload),
                state: State::Waiting,
                ..Entry::default()
            };
            let was_waiting = pool.replace_entry(slot, entry);
            if held.is_some_and(|held| held.is_open() && held.header != header) {
                pool.shed.insert(slot);
            }
            pool.shed_count += u64::from(was_waiting && header.kind == InputKind::Report);
            if let Some(queue) = pool.find_priority_queue(&header) {
                pool.get_waiting(queue).insert(slot);
            } else {
                pool.queue_arrival(slot);
            }
        });
    }

    /// Records the inputs of a final batch. That only keeps them out of later sets: execution
    /// ignores duplicates.
    pub(crate) fn mark_final(&mut self, headers: &[InputHeader]) {
        let inputs = headers.iter().map(|&header| InputRef {
            header,
            payload: &[],
        });
        self.visit_inputs(inputs, |pool, InputRef { header, .. }, held| {
            let (Some(held), slot) = (held, get_slot(&header)) else {
                return;
            };
            pool.shed.remove(slot);
            if !held.is_open() || is_settled_by(&held.header, &header) {
                let entry = Entry {
                    header,
                    ..Entry::default()
                };
                pool.replace_entry(slot, entry);
                pool.unserved.remove(slot);
            } else if pool.get_waiting(Queue::Arrived).contains(slot) {
                pool.unserved.remove(slot);
            }
            // An input that was final before its session opened settles nothing in that session.
            if header.kind == InputKind::Open && !pool.get_entry(slot + 1).is_open() {
                pool.replace_entry(slot + 1, Entry::default());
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
            if entry.state == State::Listed && entry.header == header {
                entry.unmatched_count = entry.unmatched_count.saturating_add(is_unmatched.into());
                if entry.unmatched_count
                    < self.max_listing_counts[usize::from(header.kind == InputKind::Command)]
                {
                    entry.state = State::Waiting;
                    let entry = *entry;
                    self.requeue_slot(slot, &entry);
                }
            }
        }
    }

    /// Drops the waiting inputs, most of which are in batches that this replica skipped. Their
    /// devices resend the others.
    pub(crate) fn drop_waiting(&mut self) {
        // Those that wait for the turn of other owners are in no queue.
        for slot in 0..2 * self.entries[0].len() {
            if self.get_entry(slot).state == State::Waiting {
                self.replace_entry(slot, Entry::default());
            }
        }
        self.arrivals.clear();
        self.unserved.clear();
        self.turns = Default::default();
    }
}
