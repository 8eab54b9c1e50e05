//! The slots whose inputs have no priority, in the order of their arrival.
//!
//! That order is nearly the same on every replica, so a time names the same inputs on all of them.
//! A slot keeps its position when a newer report replaces its input, so an overload is shared evenly.

use crate::Micros;
use std::collections::VecDeque;
use std::ops::Range;

#[derive(Debug, Default)]
pub(super) struct ArrivalQueue {
    slots: VecDeque<u32>,
    /// `(time, slot_count)` of consecutive runs of `slots`, each of which arrived at once.
    runs: VecDeque<(Micros, usize)>,
    /// The slots at the end that are in no run yet.
    undated_count: usize,
}

impl ArrivalQueue {
    pub(super) fn clear(&mut self) {
        self.slots.clear();
        self.runs.clear();
        self.undated_count = 0;
    }

    #[inline]
    pub(super) fn get_slot(&self, index: usize) -> Option<usize> {
        self.slots.get(index).map(|slot| *slot as usize)
    }

    /// Appends `slot`, which is not queued yet.
    #[inline]
    pub(super) fn push_slot(&mut self, slot: usize) {
        self.slots.push_back(slot as u32);
        self.undated_count += 1;
    }

    /// Records that the slots since the last call arrived at `now`.
    pub(super) fn record_time(&mut self, now: Micros) {
        if self.undated_count > 0 {
            (self.runs).push_back((now, std::mem::take(&mut self.undated_count)));
        }
    }

    /// Orders the queue by slot, and dates it evenly over `times`.
    pub(super) fn sort_slots(&mut self, times: Range<Micros>) {
        const RUN_COUNT: usize = 256;
        self.slots.make_contiguous().sort_unstable();
        let slot_count = self.slots.len();
        let get_start = |run: usize| slot_count * run / RUN_COUNT;
        let runs = (0..RUN_COUNT).map(|run| {
            let offset = (times.end - times.start) * run as Micros / RUN_COUNT as Micros;
            (times.start + offset, get_start(run + 1) - get_start(run))
        });
        self.runs = runs.filter(|run| run.1 > 0).collect();
        self.undated_count = 0;
    }

    /// Returns when the slot at `index` arrived, if that many are queued.
    pub(super) fn find_arrival_time(&self, index: usize) -> Option<Micros> {
        let mut end_index = 0;
        let run = self.runs.iter().find(|(_, slot_count)| {
            end_index += slot_count;
            end_index > index
        });
        run.map(|(time, _)| *time)
    }

    /// Removes the first slot with its arrival time, if that is before `end_time`.
    #[inline]
    pub(super) fn pop_slot(&mut self, end_time: Micros) -> Option<(Micros, usize)> {
        let (time, slot_count) = self.runs.front_mut().filter(|run| run.0 < end_time)?;
        let time = *time;
        *slot_count -= 1;
        if *slot_count == 0 {
            self.runs.pop_front();
        }
        let slot = self.slots.pop_front()? as usize;
        Some((time, slot))
    }
}
