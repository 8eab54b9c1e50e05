//! The inputs that this replica has authenticated and that are not yet final.
//!
//! Each slot has a fixed entry in one table, and bit sets name those that wait to be listed. So the
//! pool never sorts, a resent input is not queued twice, and a newer report replaces an older one.

mod share;
mod slot_set;
#[cfg(test)]
mod tests;

use crate::Limits;
use crate::listing_window::SetBudget;
use crate::timing::PERIOD_TICKS;
use hashbrown::HashMap;
pub(crate) use share::Share;
use slot_set::SlotSet;
use smallvec::SmallVec;
use std::collections::VecDeque;
use vumara_protocol::prefetch::{prefetch_item, visit_prefetched};
use vumara_protocol::{
    DeviceClass, DeviceRoster, INPUT_HEADER_BYTES, InputHeader, InputKind, InputList, InputRef,
    REPORT_CHANGED_FLAG,
};

/// An input that lacks 2 other listings in this many periods waits for its device to resend it.
const MAX_UNMATCHED_COUNT: u8 = 2;
/// Inputs without priority may always use this fraction of a set, if the window has room.
const REGULAR_SHARE_DIVISOR: usize = 4;

/// A slot's newest input that is not final, or else its last final one.
#[derive(Clone, Copy, Debug, Default)]
#[repr(align(32))]
struct Entry {
    header: InputHeader,
    /// The low bits of the tick that listed it last.
    listed_tick: u32,
    unmatched_count: u8,
    is_listed: bool,
    /// The set of slots in which it waits.
    queue: Queue,
    /// The reports in a row that a newer one replaced before they were final.
    replaced_count: u8,
    /// False once the input is final, and in a slot that never had one.
    is_open: bool,
}

/// A sensor whose reports were replaced this often goes before the others, so that an overload is
/// shared evenly, and no block becomes unknown while half of the reports are served.
const MAX_REPLACED_COUNT: u8 = 2;

/// Why an input waits, in the order in which inputs are listed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Queue {
    /// Everything but unchanged reports and the opens of sensors.
    Urgent,
    /// Its sensor's last reports were shed.
    Starved,
    #[default]
    Regular,
    /// Other owners are expected to list it first.
    Deferred,
}

/// Holds a typical request without an allocation.
type Payload = SmallVec<[u8; 56]>;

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
    /// Opens have no order among themselves. A failed open leaves no state to answer from, so each
    /// of its arrivals is ordered again. A resent input is listed again unless it is in flight.
    #[inline]
    fn is_replaced_by(&self, arrival: &InputHeader, applied_tick: u64) -> bool {
        let held = &self.header;
        match (arrival.kind, self.is_open) {
            (_, true) if arrival == held => {
                !self.is_listed || (applied_tick as u32).wrapping_sub(self.listed_tick) as i32 >= 0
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
    /// By slot, of the open entries.
    payloads: HashMap<u32, Payload>,
    /// By [`Queue`], the slots that wait to be listed.
    waiting: [SlotSet; 4],
    /// `None` if this replica lists everything at once.
    pub(crate) share: Option<Share>,
    /// The slots that were deferred since the last set that left no backlog.
    new_deferrals: Vec<u32>,
    /// The slots that were deferred before each such set, with its tick.
    deferrals: VecDeque<(u64, Vec<u32>)>,
    /// The reports that a newer one replaced before they were listed.
    pub(crate) replaced_count: u64,
}

impl Pool {
    pub(crate) fn new(roster: DeviceRoster, limits: Limits, share: Option<Share>) -> Self {
        let mut pool = Self {
            limits,
            roster,
            entries: Default::default(),
            payloads: HashMap::new(),
            waiting: Default::default(),
            share,
            new_deferrals: Vec::new(),
            deferrals: VecDeque::new(),
            replaced_count: 0,
        };
        pool.grow_to(roster.device_count() as usize);
        pool
    }

    fn grow_to(&mut self, device_count: usize) {
        (self.entries.iter_mut())
            .for_each(|entries| entries.resize(device_count, Entry::default()));
        (self.waiting.iter_mut()).for_each(|slots| slots.grow_to(2 * device_count));
    }

    /// The number of inputs that wait to be listed.
    pub(crate) fn count_waiting(&self) -> usize {
        self.waiting[..Queue::Deferred as usize]
            .iter()
            .map(SlotSet::len)
            .sum()
    }

    #[inline]
    fn has_priority(&self, header: &InputHeader) -> bool {
        match header.kind {
            InputKind::Report => header.value & REPORT_CHANGED_FLAG != 0,
            InputKind::Open => !matches!(
                self.roster.classify_device(header.device),
                Some(DeviceClass::Sensor(_))
            ),
            InputKind::Request | InputKind::Command => true,
        }
    }

    #[inline]
    fn prefetch_entry(&self, slot: usize) {
        prefetch_item(&self.entries[slot % 2], slot / 2);
        self.waiting[Queue::Regular as usize].prefetch_slot(slot);
        self.waiting[Queue::Deferred as usize].prefetch_slot(slot);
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
    fn get_waiting(&mut self, entry: &Entry) -> &mut SlotSet {
        &mut self.waiting[entry.queue as usize]
    }

    /// Replaces the entry of `slot`, and returns whether the previous input was still waiting.
    #[inline(always)]
    fn replace_entry(&mut self, slot: usize, entry: Entry) -> bool {
        let previous = std::mem::replace(self.get_entry(slot), entry);
        if previous.is_open && previous.header.kind != InputKind::Report {
            self.payloads.remove(&(slot as u32));
        }
        previous.is_open && !previous.is_listed && self.get_waiting(&previous).remove(slot)
    }

    /// Pools authenticated `inputs`. A device that was added to the roster gets its slots here.
    pub(crate) fn add_inputs(&mut self, inputs: &InputList, applied_tick: u64) {
        // A lasting backlog would otherwise grow this list. The devices resend what it loses.
        if self.new_deferrals.len() > 2 * self.entries[0].len() {
            self.new_deferrals.clear();
            self.waiting[Queue::Deferred as usize].clear();
        }
        self.visit_inputs(inputs.iter(), |pool, input, held| {
            let (header, slot) = (input.header, get_slot(&input.header));
            match held {
                Some(held) if !held.is_replaced_by(&header, applied_tick) => return,
                Some(_) => {}
                None => pool.grow_to(slot / 2 + 1),
            }
            let is_newer = held.is_some_and(|held| held.header != header);
            let held = held.unwrap_or_default();
            let replaced_count = held
                .replaced_count
                .saturating_add((held.is_open && is_newer).into());
            let is_shared = pool
                .share
                .as_ref()
                .is_some_and(|share| !share.contains(header.device));
            let queue = if held.is_open && !is_newer {
                held.queue
            } else if pool.has_priority(&header) {
                Queue::Urgent
            } else if replaced_count >= MAX_REPLACED_COUNT {
                Queue::Starved
            } else if is_shared {
                Queue::Deferred
            } else {
                Queue::Regular
            };
            let entry = Entry {
                header,
                queue,
                replaced_count,
                is_open: true,
                ..Entry::default()
            };
            let was_waiting = pool.replace_entry(slot, entry);
            if queue == Queue::Deferred && !(was_waiting && held.queue == Queue::Deferred) {
                pool.new_deferrals.push(slot as u32);
            }
            pool.replaced_count +=
                u64::from(was_waiting && is_newer && header.kind == InputKind::Report);
            pool.get_waiting(&entry).insert(slot);
            if !input.payload.is_empty() {
                (pool.payloads).insert(slot as u32, Payload::from_slice(input.payload));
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
            if !held.is_open || is_settled_by(&held.header, &header) {
                let entry = Entry {
                    header,
                    ..Entry::default()
                };
                pool.replace_entry(slot, entry);
            } else {
                pool.get_entry(slot).replaced_count = 0;
            }
            // An input that was final before its session opened settles nothing in that session.
            if header.kind == InputKind::Open && !pool.get_entry(slot + 1).is_open {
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
            if entry.is_open && entry.is_listed && entry.header == header {
                entry.unmatched_count = entry.unmatched_count.saturating_add(is_unmatched.into());
                if entry.unmatched_count < MAX_UNMATCHED_COUNT {
                    entry.is_listed = false;
                    let entry = *entry;
                    self.get_waiting(&entry).insert(slot);
                }
            }
        }
    }

    /// Lets the deferred inputs wait that arrived before the set of `tick`, and are still not final.
    pub(crate) fn promote_deferred(&mut self, tick: u64) {
        while let Some((_, slots)) = self.deferrals.pop_front_if(|deferral| deferral.0 <= tick) {
            for slot in slots.into_iter().map(|slot| slot as usize) {
                if self.waiting[Queue::Deferred as usize].remove(slot) {
                    self.get_entry(slot).queue = Queue::Regular;
                    self.waiting[Queue::Regular as usize].insert(slot);
                }
            }
        }
    }

    /// Drops the waiting inputs, most of which are in batches that this replica skipped. Their
    /// devices resend the others.
    pub(crate) fn drop_waiting(&mut self) {
        self.waiting.iter_mut().for_each(SlotSet::clear);
        self.new_deferrals.clear();
        self.deferrals.clear();
    }

    /// Returns the inputs to list in `tick`, in slot order.
    ///
    /// Above the budget, each class starts at a slot that depends only on the tick, so that correct
    /// replicas choose the same inputs, and all devices equally often.
    pub(crate) fn take_inputs(&mut self, tick: u64, budget: SetBudget) -> InputList {
        // Multiples of the golden ratio spread consecutive indexes evenly over the slots.
        let to_fraction = |index: u64| (index.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32;
        // A shared input needs all 3 of its owners within one period, and their budgets differ in
        // each tick. With one start per period, an owner that listed less continues where it stopped.
        let fraction = to_fraction(match self.share {
            Some(_) => tick.div_ceil(PERIOD_TICKS),
            None => tick,
        });
        let limit = budget.input_count.min(self.limits.max_set_inputs);
        let [urgent, starved, regular, _] = &mut self.waiting;
        let mut payload_budget = self.limits.max_set_payload_bytes;
        let mut is_admitted = |slot: usize| {
            let length = (self.payloads.get(&(slot as u32))).map_or(0, |payload| payload.len());
            let remainder = payload_budget.checked_sub(length);
            remainder.inspect(|bytes| payload_budget = *bytes).is_some()
        };
        let regular_count = budget.regular_count.min(starved.len() + regular.len());
        let urgent_limit = limit - regular_count.min(limit / REGULAR_SHARE_DIVISOR);
        let mut slots = urgent.take_slots(to_fraction(tick), urgent_limit, &mut is_admitted);
        let regular_limit = slots.len() + regular_count.min(limit - slots.len());
        for queue in [&mut *starved, &mut *regular] {
            // Without priority, only opens have a payload, and they have the even slots.
            let is_admitted = |slot| slot % 2 == 1 || is_admitted(slot);
            slots.append(&mut queue.take_slots(fraction, regular_limit - slots.len(), is_admitted));
        }
        // With a backlog, the other owners have one too, and so have not listed their shares yet.
        if regular.len() == 0 && !self.new_deferrals.is_empty() {
            self.deferrals
                .push_back((tick, std::mem::take(&mut self.new_deferrals)));
        }
        // There are at most 6 ascending runs, which the stable sort merges in linear time.
        slots.sort();
        let mut inputs = InputList::with_byte_capacity(slots.len() * INPUT_HEADER_BYTES * 3 / 2);
        let prefetch = |pool: &Self, slot: usize| prefetch_item(&pool.entries[slot % 2], slot / 2);
        visit_prefetched(self, slots.into_iter(), prefetch, |pool, slot| {
            let entry = pool.get_entry(slot);
            (entry.is_listed, entry.listed_tick) = (true, tick as u32);
            let header = entry.header;
            let payload = match header.kind {
                InputKind::Report => None,
                _ => pool.payloads.get(&(slot as u32)),
            };
            let payload = payload.map_or(&[][..], |payload| payload);
            inputs.push(InputRef { header, payload });
        });
        inputs
    }
}
