//! The inputs that this replica has authenticated and that are not yet final.
//!
//! Each slot has a fixed entry in one table, and two bit sets name the pending ones. So the pool
//! never grows or sorts, and a view's cost follows the set limit, not the backlog: otherwise a large
//! backlog slows the views that must drain it, and an overload never ends.

mod slot_set;
#[cfg(test)]
mod tests;

use crate::Limits;
use slot_set::SlotSet;
use smallvec::SmallVec;
use vumara_protocol::prefetch::{prefetch_item, visit_prefetched};
use vumara_protocol::{
    DeviceRoster, INPUT_HEADER_BYTES, InputHeader, InputKind, InputList, InputRef, LayoutTag,
    REPORT_CHANGED_FLAG,
};

/// An input expires after being listed this often without being accepted.
const MAX_LISTING_COUNT: u16 = 256;
/// While more than [`MAX_AGED_COUNT`] inputs were listed this often, they expire at once. That is
/// the state of a replica that received inputs whose batches it skipped by a snapshot.
const AGED_LISTING_COUNT: u16 = 32;
const MAX_AGED_COUNT: usize = 256;

/// A slot's pending input, or else its last final one.
#[derive(Clone, Copy, Debug, Default)]
#[repr(align(32))]
struct Entry {
    header: InputHeader,
    listing_count: u16,
    is_pending: bool,
}

/// Holds a typical request without an allocation.
type Payload = SmallVec<[u8; 120]>;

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
    /// of its arrivals is ordered again.
    #[inline]
    fn is_replaced_by(&self, arrival: &InputHeader) -> bool {
        let held = &self.header;
        match (arrival.kind, self.is_pending) {
            (InputKind::Open, true) => arrival != held && arrival.generation >= held.generation,
            (InputKind::Open, false) => true,
            (_, true) => arrival.version() > held.version(),
            (_, false) => !is_settled_by(arrival, held),
        }
    }
}

/// Commands, requests and changed reports have priority. Only a report has a `value`.
#[inline]
fn is_urgent(header: &InputHeader) -> bool {
    (header.kind >= InputKind::Request) | (header.value & REPORT_CHANGED_FLAG != 0)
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
    /// halves the pages that a view touches.
    entries: [Vec<Entry>; 2],
    /// Of each device after the sensors, valid while its request or command is pending.
    payloads: Vec<Payload>,
    /// Of each device, valid while its open is pending.
    layout_tags: Vec<SmallVec<LayoutTag>>,
    /// The pending slots, indexed by [`is_urgent`].
    pending: [SlotSet; 2],
    input_count: usize,
    aged_count: usize,
}

impl Pool {
    pub(crate) fn new(roster: DeviceRoster, limits: Limits) -> Self {
        let device_count = roster.device_count() as usize;
        Self {
            limits,
            roster,
            entries: [(); 2].map(|()| vec![Entry::default(); device_count]),
            payloads: vec![Payload::new(); device_count - roster.sensor_count as usize],
            layout_tags: vec![SmallVec::new(); device_count],
            pending: [(); 2].map(|()| SlotSet::new(2 * device_count)),
            input_count: 0,
            aged_count: 0,
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.input_count
    }

    /// Drops the pending inputs soon, because batches that this replica skipped may hold them. A
    /// few are listed for some more views, since their devices may reach only 3 replicas.
    pub(crate) fn expire_inputs(&mut self) {
        if self.input_count <= MAX_AGED_COUNT {
            for entry in self
                .entries
                .iter_mut()
                .flatten()
                .filter(|entry| entry.is_pending)
            {
                entry.listing_count = entry
                    .listing_count
                    .max(MAX_LISTING_COUNT - AGED_LISTING_COUNT);
            }
            return;
        }
        (self.entries.iter_mut()).for_each(|entries| entries.fill(Entry::default()));
        self.pending.iter_mut().for_each(SlotSet::clear);
        self.input_count = 0;
    }

    /// The index in `payloads` for `slot`, unless its inputs have no payload.
    #[inline]
    fn get_payload_index(&self, slot: usize) -> Option<usize> {
        let index = (slot / 2).checked_sub(self.roster.sensor_count as usize);
        index.filter(|_| slot % 2 == 1)
    }

    #[inline]
    fn get_payload(&self, slot: usize) -> &[u8] {
        match self.get_payload_index(slot) {
            Some(index) => &self.payloads[index],
            None if slot.is_multiple_of(2) => &self.layout_tags[slot / 2],
            None => &[],
        }
    }

    /// Calls `visit` with each input that has a slot, and that slot's entry. `prefetch` gets each
    /// slot earlier, so that the cache misses overlap.
    #[inline]
    fn visit_inputs<'a>(
        &mut self,
        inputs: impl Iterator<Item = InputRef<'a>> + Clone,
        prefetch: impl Fn(&Self, usize),
        mut visit: impl FnMut(&mut Self, InputRef<'a>, Entry),
    ) {
        let prefetch = |pool: &Self, input: InputRef<'a>| prefetch(pool, get_slot(&input.header));
        visit_prefetched(self, inputs, prefetch, |pool, input| {
            let slot = get_slot(&input.header);
            if let Some(&entry) = pool.entries[slot % 2].get(slot / 2) {
                visit(pool, input, entry);
            }
        });
    }

    #[inline]
    fn visit_headers(
        &mut self,
        headers: &[InputHeader],
        mut visit: impl FnMut(&mut Self, InputHeader, Entry),
    ) {
        let inputs = headers.iter().map(|&header| InputRef {
            header,
            payload: &[],
        });
        self.visit_inputs(inputs, Self::prefetch_entry, |pool, input, held| {
            visit(pool, input.header, held)
        });
    }

    #[inline]
    fn prefetch_entry(&self, slot: usize) {
        prefetch_item(&self.entries[slot % 2], slot / 2);
        self.pending[0].prefetch_slot(slot);
    }

    #[inline]
    fn prefetch_input(&self, slot: usize) {
        self.prefetch_entry(slot);
        if let Some(index) = self.get_payload_index(slot) {
            prefetch_item(&self.payloads, index);
        }
    }

    #[inline]
    fn get_entry(&mut self, slot: usize) -> &mut Entry {
        &mut self.entries[slot % 2][slot / 2]
    }

    #[inline]
    fn get_pending_set(&mut self, header: &InputHeader) -> &mut SlotSet {
        &mut self.pending[usize::from(is_urgent(header))]
    }

    #[inline(always)]
    fn replace_entry(&mut self, slot: usize, entry: Entry) {
        let previous = std::mem::replace(self.get_entry(slot), entry);
        if previous.is_pending {
            self.get_pending_set(&previous.header).remove(slot);
            self.input_count -= 1;
        }
        if entry.is_pending {
            self.get_pending_set(&entry.header).insert(slot);
            self.input_count += 1;
        }
    }

    pub(crate) fn add_inputs(&mut self, inputs: &InputList) {
        self.visit_inputs(inputs.iter(), Self::prefetch_input, |pool, input, held| {
            if held.is_replaced_by(&input.header) {
                let entry = Entry {
                    header: input.header,
                    listing_count: 0,
                    is_pending: true,
                };
                let slot = get_slot(&input.header);
                pool.replace_entry(slot, entry);
                if let Some(index) = pool.get_payload_index(slot) {
                    pool.payloads[index] = Payload::from_slice(input.payload);
                } else if input.header.kind == InputKind::Open {
                    pool.layout_tags[slot / 2] = SmallVec::from_slice(input.payload);
                }
            }
        });
    }

    /// Records the inputs of a final batch. That only keeps them out of later sets: execution
    /// ignores duplicates.
    pub(crate) fn mark_final(&mut self, headers: &[InputHeader]) {
        self.visit_headers(headers, |pool, header, held| {
            let slot = get_slot(&header);
            if !held.is_pending || is_settled_by(&held.header, &header) {
                let entry = Entry {
                    header,
                    ..Entry::default()
                };
                pool.replace_entry(slot, entry);
            }
            // An input that was final before its session opened settles nothing in that session.
            if header.kind == InputKind::Open && !pool.get_entry(slot + 1).is_pending {
                pool.replace_entry(slot + 1, Entry::default());
            }
        });
    }

    /// Returns the inputs to list in `view`, in slot order: those that are in none of the
    /// `notarized` ancestors. Only with `counts_toward_expiry` do they age.
    pub(crate) fn select_inputs(
        &mut self,
        view: u64,
        notarized: &[&[InputHeader]],
        counts_toward_expiry: bool,
    ) -> InputList {
        let mut excluded = Vec::with_capacity(notarized.iter().map(|batch| batch.len()).sum());
        for batch in notarized {
            self.visit_headers(batch, |pool, header, held| {
                if held.is_pending && held.header == header {
                    pool.get_pending_set(&held.header).remove(get_slot(&header));
                    excluded.push((get_slot(&header) as u32, is_urgent(&held.header)));
                }
            });
        }
        let slots = self.select_slots(view);
        for (slot, is_urgent) in excluded {
            self.pending[usize::from(is_urgent)].insert(slot as usize);
        }
        self.list_inputs(&slots, counts_toward_expiry)
    }

    /// Returns pending slots in ascending order.
    ///
    /// Above the set limits, the choice is a function of `view` and the pool alone, so that correct
    /// replicas choose the same inputs. Commands, requests and changed reports come first, with
    /// half of the limit reserved for the rest, and each class starts at a slot that rotates.
    fn select_slots(&self, view: u64) -> Vec<usize> {
        let limit = self.limits.max_set_inputs;
        let slot_count = 2 * self.roster.device_count() as usize;
        let first_train = 2 * self.roster.sensor_count as usize;
        let first_dispatcher = first_train + 2 * self.roster.train_count as usize;
        let [regular, urgent] = &self.pending;
        let classes = [
            (urgent, first_dispatcher..slot_count, limit / 2),
            (urgent, first_train..first_dispatcher, limit / 2),
            (urgent, 0..first_train, limit / 2),
            (regular, 0..slot_count, limit),
        ];
        // Multiples of the golden ratio spread consecutive views evenly over the slots.
        let fraction = view.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        let mut payload_budget = self.limits.max_set_payload_bytes;
        let mut slots = Vec::with_capacity(self.input_count.min(limit));
        for (set, range, class_limit) in classes {
            let start = range.start + ((fraction * range.len() as u64) >> 32) as usize;
            for part in [start..range.end, range.start..start] {
                set.append_range(part, &mut slots, class_limit, |slot| {
                    let remainder = payload_budget.checked_sub(self.get_payload(slot).len());
                    payload_budget = remainder.unwrap_or(payload_budget);
                    remainder.is_some()
                });
            }
        }
        // There are at most 8 ascending runs, which the stable sort merges in linear time.
        slots.sort();
        slots
    }

    /// Returns the inputs of the pending `slots`, and drops those that have expired.
    fn list_inputs(&mut self, slots: &[usize], counts_toward_expiry: bool) -> InputList {
        let listing_limit = if std::mem::take(&mut self.aged_count) > MAX_AGED_COUNT {
            AGED_LISTING_COUNT
        } else {
            MAX_LISTING_COUNT
        };
        let mut inputs = InputList::with_byte_capacity(slots.len() * INPUT_HEADER_BYTES * 3 / 2);
        let slots = slots.iter().copied();
        visit_prefetched(self, slots, Self::prefetch_input, |pool, slot| {
            let entry = pool.get_entry(slot);
            if entry.listing_count >= listing_limit {
                return pool.replace_entry(slot, Entry::default());
            }
            entry.listing_count += u16::from(counts_toward_expiry);
            let (header, listing_count) = (entry.header, entry.listing_count);
            pool.aged_count += usize::from(listing_count >= AGED_LISTING_COUNT);
            let payload = pool.get_payload(slot);
            inputs.push(InputRef { header, payload });
        });
        inputs
    }
}
