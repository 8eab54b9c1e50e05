//! Which waiting inputs a set lists, which it leaves to other owners, and which are shed.

use super::entry::{Entry, Flag, State, get_period};
use super::share::MAX_TURN;
use super::{PRIORITY_QUEUES, Pool, Queue, get_slot};
use crate::listing_window::{REQUEST_WEIGHT, SetBudget};
use crate::timing::{PERIOD_TICKS, SHED_DURATION, TICKS_IN_FLIGHT};
use crate::{MAX_SET_INPUTS, MILLISECOND, Micros};
use vumara_protocol::prefetch::PREFETCH_DISTANCE;
use vumara_protocol::{InputHeader, InputKind, InputRef, PackedInputs};

/// Inputs without priority may always use this fraction of a set, if the window has room.
const REGULAR_SHARE_DIVISOR: usize = 4;
/// Payloads leave this fraction of the bytes of a set to the headers.
const HEADER_SHARE_DIVISOR: usize = 4;
/// About the time between the first connection to a restarted replica and its first set.
const RECONNECTION_DURATION: Micros = 200 * MILLISECOND;

impl Pool {
    /// Records that the inputs since the last call arrived at `now`. So do the shed ones that no
    /// newer report has superseded in time.
    pub(crate) fn record_arrival_time(&mut self, now: Micros) {
        while let Some((_, slots)) = self.shed_runs.pop_front_if(|run| run.0 <= now) {
            for slot in slots {
                self.release_slot(slot as usize);
            }
        }
        self.arrivals.record_time(now);
    }

    /// Gives the inputs that await their turn the same order and times as on the other replicas. After
    /// a restart, each replica gets them in the order in which its connections opened.
    pub(crate) fn sort_arrivals(&mut self, now: Micros) {
        (self.arrivals).sort_slots(now.saturating_sub(RECONNECTION_DURATION)..now);
    }

    /// Lets the `report_count` oldest shed reports arrive again.
    pub(crate) fn release_shed_reports(&mut self, mut report_count: usize) {
        while report_count > 0
            && let Some((_, slots)) = self.shed_runs.front_mut()
        {
            match slots.pop_front() {
                Some(slot) => report_count -= usize::from(self.release_slot(slot as usize)),
                None => drop(self.shed_runs.pop_front()),
            }
        }
    }

    /// Queues the input of `slot` if it is still shed, and returns whether it was.
    fn release_slot(&mut self, slot: usize) -> bool {
        let is_shed = self.get_entry(slot).has_state(State::Shed);
        if is_shed {
            self.set_state(slot, State::Arrived);
        }
        is_shed
    }

    /// Returns the arrival time before which at most `input_count` inputs await their turn, if more do.
    pub(crate) fn find_admission_end(&self, input_count: usize) -> Option<Micros> {
        self.arrivals.find_arrival_time(input_count)
    }

    /// Returns a time before which the oldest shed report arrived.
    pub(crate) fn find_oldest_shed_time(&self) -> Option<Micros> {
        (self.shed_runs.front()).map(|run| run.0 - SHED_DURATION)
    }

    /// Ends the turns that began up to `tick`, and begins the next with `next_tick` for the slots that
    /// are still unserved. A newer report takes over its slot's turn, so that no sensor loses one.
    pub(crate) fn end_turns(&mut self, tick: u64, next_tick: u64) {
        for turn in (1..=MAX_TURN).rev() {
            while let Some((_, slots)) = self.turns[turn - 1].pop_front_if(|held| held.0 <= tick) {
                let mut unserved_slots = Vec::new();
                self.visit_slots(&slots, |pool, slot| {
                    if pool.get_entry(slot).has_flag(Flag::IsUnserved) {
                        unserved_slots.push(slot as u32);
                        if pool.get_entry(slot).is_waiting() && pool.get_turn(slot) <= turn {
                            pool.set_state(slot, State::Queued);
                        }
                    }
                });
                if let Some(next) = self.turns.get_mut(turn) {
                    next.push_back((next_tick, unserved_slots));
                }
            }
        }
    }

    #[inline]
    fn get_turn(&self, slot: usize) -> usize {
        (self.share.as_ref()).map_or(0, |share| share.get_turn(slot / 2))
    }

    /// Drops the inputs whose turns began up to `tick`. Their devices resend those that are not final.
    pub(crate) fn cancel_turns(&mut self, tick: u64) {
        for index in 0..MAX_TURN {
            while let Some((_, slots)) = self.turns[index].pop_front_if(|held| held.0 <= tick) {
                self.visit_slots(&slots, |pool, slot| {
                    let entry = pool.get_entry(slot);
                    let is_queued =
                        entry.has_state(State::Arrived) || entry.has_state(State::Queued);
                    if entry.replace_flag(Flag::IsUnserved, false) && !is_queued {
                        pool.close_slot(slot, InputHeader::default());
                    }
                });
            }
        }
    }

    /// Admits the oldest inputs without priority, and returns how many of them it leaves to other owners.
    fn admit_arrivals(&mut self, tick: u64, budget: SetBudget) -> usize {
        let mut slots = Vec::with_capacity(self.arrived_count.min(budget.admission_count));
        let (mut shed_slots, mut deferred_count) = (Vec::new(), 0);
        let is_shared = self.share.is_some();
        while slots.len() < budget.admission_count
            && self.queues[Queue::Admitted as usize].len() < budget.input_count
            && let Some((arrived_at, slot)) = self.arrivals.pop_slot(budget.admission_end)
        {
            if let Some(later_slot) = self.arrivals.get_slot(PREFETCH_DISTANCE) {
                self.prefetch_entry(later_slot);
                self.queues[Queue::Admitted as usize].prefetch_slot(later_slot);
            }
            let entry = self.get_entry(slot);
            entry.replace_flag(Flag::HasPosition, false);
            if !entry.has_state(State::Arrived) {
                continue;
            }
            // An open has an even slot, and no successor that would supersede it.
            if arrived_at < budget.shedding_end
                && slot % 2 == 1
                && !entry.replace_flag(Flag::HasLostInput, true)
            {
                self.set_state(slot, State::Shed);
                shed_slots.push(slot as u32);
                self.shed_count += 1;
                continue;
            }
            entry.replace_flag(Flag::IsUnserved, is_shared);
            slots.push(slot as u32);
            if self.get_turn(slot) == 0 {
                self.set_state(slot, State::Queued);
            } else {
                self.set_state(slot, State::Deferred);
                deferred_count += 1;
            }
        }
        if !shed_slots.is_empty() {
            self.shed_runs
                .push_back((budget.shedding_end + SHED_DURATION, shed_slots.into()));
        }
        self.admitted_count = slots.len();
        if is_shared {
            self.turns[0].push_back((tick, slots));
        }
        deferred_count
    }

    /// Leaves each new input of `queues` to the 5 owners of its first two turns, of which 3 are correct.
    fn defer_urgent(&mut self, tick: u64, queues: &[Queue]) {
        let mut deferred = Vec::new();
        for &queue in queues {
            let mut slots = Vec::new();
            self.queues[queue as usize].list_slots(0, usize::MAX, &mut slots);
            slots.retain(|slot| self.get_turn(*slot as usize) == MAX_TURN);
            self.visit_slots(&slots, |pool, slot| {
                if !pool.get_entry(slot).replace_flag(Flag::IsUnserved, true) {
                    pool.set_state(slot, State::Deferred);
                    deferred.push(slot as u32);
                }
            });
        }
        self.urgent_turns.push_back((tick, deferred));
    }

    /// Lets the inputs with priority wait again that were deferred up to `tick`, and are not final.
    pub(crate) fn end_urgent_turns(&mut self, tick: u64) {
        while let Some((_, slots)) = self.urgent_turns.pop_front_if(|held| held.0 <= tick) {
            self.visit_slots(&slots, |pool, slot| {
                let entry = *pool.get_entry(slot);
                if entry.is_waiting() && pool.select_queue(&entry.header) != Queue::Admitted {
                    pool.set_state(slot, State::Queued);
                }
            });
        }
    }

    /// Returns the inputs to list in `tick`, in slot order, and their weight in the window.
    ///
    /// Above the budget, each class starts at a slot that depends only on the tick, so that correct
    /// replicas choose the same inputs, and all devices equally often.
    pub(crate) fn take_inputs(
        &mut self,
        tick: u64,
        mut budget: SetBudget,
    ) -> (PackedInputs, usize) {
        let max_count = (self.set_limit_factor * self.limits.max_set_inputs).min(MAX_SET_INPUTS);
        budget.input_count = budget.input_count.min(max_count);
        budget.byte_count = budget.byte_count.min(self.limits.max_set_bytes / 2);
        let deferred_count = self.admit_arrivals(tick, budget);
        // Multiples of the golden ratio spread consecutive ticks evenly over the slots.
        let fraction = (tick.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32;
        let limit = budget.input_count;
        // Around the end of a period, 3 listings must be on one side of it although an owner fails.
        let is_near_period_end = (tick + TICKS_IN_FLIGHT / 2) % PERIOD_TICKS < TICKS_IN_FLIGHT;
        if budget.is_overloaded && !is_near_period_end {
            self.defer_urgent(tick, &PRIORITY_QUEUES);
        } else if self.share.is_some() && !is_near_period_end {
            self.defer_urgent(tick, &[Queue::Urgent, Queue::Request]);
        }
        let candidates = self.list_candidates(fraction, limit);
        let mut listed = self.mark_listed(tick, &candidates, budget.byte_count);
        loop {
            let (inputs, request_count) = self.pack_inputs(&listed);
            if inputs.bytes.len() <= budget.byte_count {
                let weight = listed.len() + deferred_count + request_count * (REQUEST_WEIGHT - 1);
                return (inputs, weight);
            }
            // Only packing tells the length of the headers.
            let kept_count = listed.len() * budget.byte_count / inputs.bytes.len() * 7 / 8;
            for entry in listed.split_off(kept_count) {
                self.set_state(get_slot(&entry.header), State::Queued);
            }
        }
    }

    /// Returns up to `limit` queued slots, the most urgent first. Commands may use half of the room of
    /// the inputs with priority, and changed reports half of the rest, or what the later classes leave.
    fn list_candidates(&self, fraction: u32, limit: usize) -> Vec<u32> {
        // Requests start among the trains, since most starts would otherwise favour the first ones.
        let train_fraction =
            (u64::from(self.roster.sensor_count) << 32) / self.entries[0].len().max(1) as u64;
        let request_fraction =
            train_fraction + ((u64::from(fraction) * ((1 << 32) - train_fraction)) >> 32);
        let [commands, changed, requests, admitted] = &self.queues;
        let urgent_limit = limit - admitted.len().min(limit / REGULAR_SHARE_DIVISOR);
        let compute_share = |room: usize, later_count: usize| room - later_count.min(room / 2);
        let later_count = changed.len() + requests.len();
        let mut slots = Vec::new();
        commands.list_slots(
            fraction,
            compute_share(urgent_limit, later_count),
            &mut slots,
        );
        let room = urgent_limit - slots.len();
        changed.list_slots(fraction, compute_share(room, requests.len()), &mut slots);
        requests.list_slots(
            request_fraction as u32,
            urgent_limit - slots.len(),
            &mut slots,
        );
        admitted.list_slots(fraction, limit - slots.len(), &mut slots);
        slots
    }

    /// Returns the inputs of `entries` in slot order, and how many of them are requests or commands.
    fn pack_inputs(&self, entries: &[Entry]) -> (PackedInputs, usize) {
        let mut inputs = Vec::from_iter(entries.iter().map(|entry| InputRef {
            header: entry.header,
            payload: self.payloads.get(entry.payload),
        }));
        // There are at most 8 ascending runs, which the stable sort merges in linear time.
        inputs.sort_by_key(|input| input.header.slot());
        let is_request = |input: &&InputRef<'_>| input.header.kind >= InputKind::Request;
        let request_count = inputs.iter().filter(is_request).count();
        (PackedInputs::pack(inputs.iter().copied()), request_count)
    }

    /// Returns the entries of those of `candidates` whose payloads fit into a set. The others stay
    /// queued. A large set has more pages than the processor caches translations, so each entry is read once.
    fn mark_listed(&mut self, tick: u64, candidates: &[u32], byte_count: usize) -> Vec<Entry> {
        let mut entries = Vec::with_capacity(candidates.len());
        let mut payload_budget =
            (self.limits.max_set_payload_bytes).min(byte_count - byte_count / HEADER_SHARE_DIVISOR);
        let mut later_slots = candidates.iter().skip(PREFETCH_DISTANCE / 2);
        self.visit_slots(candidates, |pool, slot| {
            if let Some(&later_slot) = later_slots.next() {
                let id = pool.get_entry(later_slot as usize).payload;
                pool.payloads.prefetch_payload(id);
            }
            let entry = *pool.get_entry(slot);
            // The limit of a set follows the packed length of recent ones, so it could not grow if
            // this counted the longer unpacked payloads.
            let measure_payload =
                |_| PackedInputs::measure_payload(pool.payloads.get(entry.payload));
            let length = entry.payload.map_or(0, measure_payload);
            if let Some(remainder) = payload_budget.checked_sub(length) {
                payload_budget = remainder;
                pool.set_state(slot, State::Listed);
                pool.get_entry(slot).listed_period = get_period(tick);
                entries.push(entry);
            }
        });
        entries
    }
}
