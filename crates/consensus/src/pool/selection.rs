//! Which waiting inputs a set lists, which it leaves to other owners, and which are shed.

use super::share::MAX_TURN;
use super::{Entry, PRIORITY_QUEUES, Pool, Queue, State, get_period};
use crate::Micros;
use crate::listing_window::{REQUEST_WEIGHT, SetBudget};
use crate::timing::{PERIOD_TICKS, SHED_DURATION, TICKS_IN_FLIGHT};
use vumara_protocol::prefetch::{prefetch_item, prefetch_value, visit_prefetched};
use vumara_protocol::{InputKind, InputRef, PackedInputs};

/// Inputs without priority may always use this fraction of a set, if the window has room.
const REGULAR_SHARE_DIVISOR: usize = 4;
/// Payloads leave this fraction of the bytes of a set to the headers.
const HEADER_SHARE_DIVISOR: usize = 4;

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
        let is_shed = self.get_entry(slot).state == State::Shed;
        if is_shed {
            self.get_entry(slot).state = State::Waiting;
            self.queue_arrival(slot);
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
            while let Some((_, mut slots)) =
                self.turns[turn - 1].pop_front_if(|held| held.0 <= tick)
            {
                slots.retain(|slot| self.unserved.contains(*slot as usize));
                for slot in slots.iter().map(|slot| *slot as usize) {
                    let entry = *self.get_entry(slot);
                    if entry.state == State::Waiting && self.get_turn(slot) <= turn {
                        self.get_waiting(Queue::Arrived).remove(slot);
                        self.requeue_slot(slot, &entry);
                    }
                }
                if let Some(next) = self.turns.get_mut(turn) {
                    next.push_back((next_tick, slots));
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
                for slot in slots.into_iter().map(|slot| slot as usize) {
                    let is_queued = self.waiting.iter().any(|queue| queue.contains(slot));
                    if self.unserved.remove(slot) && !is_queued {
                        self.replace_entry(slot, Entry::default());
                    }
                }
            }
        }
    }

    /// Admits the oldest inputs without priority, and returns how many of them it leaves to other owners.
    fn admit_arrivals(&mut self, tick: u64, budget: SetBudget) -> usize {
        let (mut slots, mut shed_slots, mut deferred_count) = (Vec::new(), Vec::new(), 0);
        while slots.len() < budget.admission_count
            && self.get_waiting(Queue::Admitted).len() < budget.input_count
            && let Some((arrived_at, slot)) = self.arrivals.pop_slot(budget.admission_end)
        {
            if !self.get_waiting(Queue::Arrived).remove(slot) {
                continue;
            }
            // An open has an even slot, and no successor that would supersede it.
            if arrived_at < budget.shedding_end && slot % 2 == 1 && self.shed.insert(slot) {
                self.get_entry(slot).state = State::Shed;
                shed_slots.push(slot as u32);
                self.shed_count += 1;
            } else {
                slots.push(slot as u32);
                match self.get_turn(slot) {
                    0 => drop(self.get_waiting(Queue::Admitted).insert(slot)),
                    _ => deferred_count += 1,
                }
            }
        }
        if !shed_slots.is_empty() {
            self.shed_runs
                .push_back((budget.shedding_end + SHED_DURATION, shed_slots.into()));
        }
        if self.share.is_some() {
            (slots.iter()).for_each(|slot| _ = self.unserved.insert(*slot as usize));
            self.turns[0].push_back((tick, slots));
        }
        deferred_count
    }

    /// Leaves each new input with priority to the 5 owners of its first two turns, of which 3 are correct.
    fn defer_urgent(&mut self, tick: u64) {
        let mut deferred = Vec::new();
        for queue in PRIORITY_QUEUES {
            for slot in self.get_waiting(queue).take_slots(0, usize::MAX) {
                if self.get_turn(slot) == MAX_TURN && self.unserved.insert(slot) {
                    deferred.push(slot as u32);
                } else {
                    self.get_waiting(queue).insert(slot);
                }
            }
        }
        self.urgent_turns.push_back((tick, deferred));
    }

    /// Lets the inputs with priority wait again that were deferred up to `tick`, and are not final.
    pub(crate) fn end_urgent_turns(&mut self, tick: u64) {
        while let Some((_, slots)) = self.urgent_turns.pop_front_if(|held| held.0 <= tick) {
            for slot in slots.into_iter().map(|slot| slot as usize) {
                let entry = *self.get_entry(slot);
                if entry.state == State::Waiting
                    && let Some(queue) = self.find_priority_queue(&entry.header)
                {
                    self.get_waiting(queue).insert(slot);
                }
            }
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
        budget.input_count = budget.input_count.min(self.limits.max_set_inputs);
        let deferred_count = self.admit_arrivals(tick, budget);
        // Multiples of the golden ratio spread consecutive ticks evenly over the slots.
        let fraction = (tick.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32;
        let limit = budget.input_count;
        // Around the end of a period, 3 listings must be on one side of it although an owner fails.
        let is_near_period_end = (tick + TICKS_IN_FLIGHT / 2) % PERIOD_TICKS < TICKS_IN_FLIGHT;
        if budget.is_overloaded && !is_near_period_end {
            self.defer_urgent(tick);
        }
        let candidates = self.take_candidates(fraction, limit);
        let mut slots = self.mark_listed(tick, &candidates, budget.byte_count);
        loop {
            let (inputs, request_count) = self.pack_slots(slots.clone());
            if inputs.bytes.len() <= budget.byte_count {
                let weight = slots.len() + deferred_count + request_count * (REQUEST_WEIGHT - 1);
                return (inputs, weight);
            }
            // Only packing tells the length of the headers.
            for slot in
                slots.split_off(slots.len() * budget.byte_count / inputs.bytes.len() * 7 / 8)
            {
                self.get_entry(slot).state = State::Waiting;
                let entry = *self.get_entry(slot);
                self.requeue_slot(slot, &entry);
            }
        }
    }

    /// Takes up to `limit` waiting slots, the most urgent first. Commands may use half of the room of
    /// the inputs with priority, and changed reports half of the rest, or what the later classes leave.
    fn take_candidates(&mut self, fraction: u32, limit: usize) -> Vec<usize> {
        // Requests start among the trains, since most starts would otherwise favour the first ones.
        let train_fraction =
            (u64::from(self.roster.sensor_count) << 32) / self.entries[0].len().max(1) as u64;
        let request_fraction =
            train_fraction + ((u64::from(fraction) * ((1 << 32) - train_fraction)) >> 32);
        let [commands, changed, requests, admitted, _] = &mut self.waiting;
        let urgent_limit = limit - admitted.len().min(limit / REGULAR_SHARE_DIVISOR);
        let compute_share = |room: usize, later_count: usize| room - later_count.min(room / 2);
        let later_count = changed.len() + requests.len();
        let mut slots = commands.take_slots(fraction, compute_share(urgent_limit, later_count));
        let room = urgent_limit - slots.len();
        slots.append(&mut changed.take_slots(fraction, compute_share(room, requests.len())));
        slots.append(&mut requests.take_slots(request_fraction as u32, urgent_limit - slots.len()));
        slots.append(&mut admitted.take_slots(fraction, limit - slots.len()));
        slots
    }

    /// Returns the inputs of `slots` in slot order, and how many of them are requests or commands.
    fn pack_slots(&self, mut slots: Vec<usize>) -> (PackedInputs, usize) {
        // There are at most 8 ascending runs, which the stable sort merges in linear time.
        slots.sort();
        let inputs = slots.iter().map(|slot| {
            let entry = &self.entries[slot % 2][slot / 2];
            InputRef {
                header: entry.header,
                payload: self.payloads.get(entry.payload),
            }
        });
        let is_request = |input: &InputRef<'_>| input.header.kind >= InputKind::Request;
        let request_count = inputs.clone().filter(is_request).count();
        (PackedInputs::pack(inputs), request_count)
    }

    /// Returns those of `candidates` whose payloads fit into a set. The others wait again.
    fn mark_listed(&mut self, tick: u64, candidates: &[usize], byte_count: usize) -> Vec<usize> {
        let mut slots = Vec::with_capacity(candidates.len());
        let mut payload_budget =
            (self.limits.max_set_payload_bytes).min(byte_count - byte_count / HEADER_SHARE_DIVISOR);
        let prefetch = |pool: &Self, slot: usize| prefetch_item(&pool.entries[slot % 2], slot / 2);
        visit_prefetched(self, candidates.iter().copied(), prefetch, |pool, slot| {
            let entry = *pool.get_entry(slot);
            let payload = pool.payloads.get(entry.payload);
            let Some(remainder) = payload_budget.checked_sub(payload.len()) else {
                return pool.requeue_slot(slot, &entry);
            };
            prefetch_value(payload);
            payload_budget = remainder;
            let entry = pool.get_entry(slot);
            (entry.state, entry.listed_period) = (State::Listed, get_period(tick));
            slots.push(slot);
        });
        slots
    }
}
