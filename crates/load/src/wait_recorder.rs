//! Measures the waits of one class of inputs on one thread.

use std::ops::Range;

use hdrhistogram::Histogram;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use vumara_client::{Micros, Ticket};

use crate::{SLOT_US, WaitHistogram, WaitLog, WaitSlot};

/// A slot is converted to the sparse form this long after its start.
const COMPACTION_AGE_US: Micros = 500_000;
/// After an outage each device ends a wait in hundreds of old slots. Recording those at once would stall
/// the thread, and so delay the devices of the areas that had no outage.
const MIN_DEFERRED_WAIT_US: Micros = 5_000_000;
/// The most devices whose waits are deferred.
const MAX_DEFERRED_COUNT: usize = 1 << 17;

/// A [`WaitSlot`] with constant-time recording.
struct DenseSlot {
    totals: WaitSlot,
    histogram: Histogram<u32>,
}

impl Default for DenseSlot {
    fn default() -> Self {
        let histogram = Histogram::new(2).expect("2 significant digits are supported");
        Self {
            totals: WaitSlot::default(),
            histogram,
        }
    }
}

impl DenseSlot {
    #[inline]
    fn record_wait(&mut self, scheduled_us: Micros, ended_us: Micros, is_answered: bool) {
        let wait_us = ended_us.saturating_sub(scheduled_us);
        self.totals.offered += 1;
        self.totals.answered += u64::from(is_answered);
        self.totals.max_wait_us = self.totals.max_wait_us.max(wait_us);
        self.totals.last_completion_us = self.totals.last_completion_us.max(ended_us);
        self.histogram
            .record(wait_us.min(u32::MAX.into()))
            .expect("the histogram resizes itself");
    }

    fn to_sparse(&self) -> WaitSlot {
        let pairs = self.histogram.iter_recorded().map(|bucket| {
            (
                bucket.value_iterated_to().try_into().unwrap_or(u32::MAX),
                bucket.count_at_value(),
            )
        });
        WaitSlot {
            histogram: WaitHistogram(pairs.collect()),
            ..self.totals
        }
    }
}

/// The scheduled times of one device's inputs that have no answer, from the oldest.
#[derive(Default)]
pub(crate) struct PendingWaits {
    scheduled_us: SmallVec<[Micros; 2]>,
    settled_ticket: Ticket,
}

impl PendingWaits {
    #[inline]
    pub(crate) fn get_scheduled_time(&self, ticket: Ticket) -> Option<Micros> {
        let index = ticket.0.checked_sub(self.settled_ticket.0 + 1)?;
        self.scheduled_us.get(index as usize).copied()
    }

    /// Returns the scheduled times up to and including that of `ticket`.
    #[inline]
    pub(crate) fn get_scheduled_times(&self, ticket: Ticket) -> &[Micros] {
        let count = ticket.0.saturating_sub(self.settled_ticket.0) as usize;
        &self.scheduled_us[..count.min(self.scheduled_us.len())]
    }
}

pub(crate) struct WaitRecorder {
    /// Inputs that are scheduled outside it count only in the live figures.
    pub(crate) measured_us: Range<Micros>,
    recent_slots: FxHashMap<Micros, DenseSlot>,
    /// By device: the scheduled times and the end of answered waits that are in no slot yet.
    deferred_waits: Vec<(Box<[Micros]>, Micros)>,
    log: WaitLog,
    /// The waits that ended since the last [`Self::take_live_waits`].
    live: DenseSlot,
    pub(crate) pending_count: u64,
    pub(crate) answered_count: u64,
}

impl WaitRecorder {
    pub(crate) fn new() -> Self {
        Self {
            measured_us: Micros::MAX..Micros::MAX,
            recent_slots: FxHashMap::default(),
            deferred_waits: Vec::new(),
            log: WaitLog::default(),
            live: DenseSlot::default(),
            pending_count: 0,
            answered_count: 0,
        }
    }

    /// Call it once for each ticket that the device is given.
    #[inline]
    pub(crate) fn begin_wait(&mut self, pending: &mut PendingWaits, scheduled_us: Micros) {
        pending.scheduled_us.push(scheduled_us);
        self.pending_count += 1;
    }

    /// Ends the waits of `ticket` and all lower tickets at `now`.
    #[inline]
    pub(crate) fn end_waits(&mut self, now: Micros, pending: &mut PendingWaits, ticket: Ticket) {
        let count = self.settle_tickets(pending, ticket);
        self.record_answered_waits(&pending.scheduled_us[..count], now);
        for scheduled_us in pending.scheduled_us.drain(..count) {
            self.live.record_wait(scheduled_us, now, true);
        }
    }

    /// Like [`Self::end_waits`], but shortens each wait by what `measure_excuse` returns for its scheduled time.
    pub(crate) fn end_excused_waits(
        &mut self,
        now: Micros,
        pending: &mut PendingWaits,
        ticket: Ticket,
        measure_excuse: impl Fn(Micros) -> Micros,
    ) {
        let count = self.settle_tickets(pending, ticket);
        for scheduled_us in pending.scheduled_us.drain(..count) {
            self.record_wait(scheduled_us, now - measure_excuse(scheduled_us), true);
        }
    }

    /// Returns how many waits `ticket` ends.
    #[inline]
    fn settle_tickets(&mut self, pending: &mut PendingWaits, ticket: Ticket) -> usize {
        let count = ticket.0.saturating_sub(pending.settled_ticket.0);
        pending.settled_ticket.0 += count;
        self.pending_count -= count;
        self.answered_count += count;
        count as usize
    }

    /// Records one device's waits from the ascending `scheduled_times_us`.
    #[inline]
    pub(crate) fn record_answered_waits(&mut self, scheduled_times_us: &[Micros], now: Micros) {
        if matches!(scheduled_times_us, [first_us, _, ..] if first_us + MIN_DEFERRED_WAIT_US <= now)
        {
            self.deferred_waits.push((scheduled_times_us.into(), now));
            if self.deferred_waits.len() == MAX_DEFERRED_COUNT {
                self.record_deferred_waits();
            }
        } else {
            (scheduled_times_us.iter()).for_each(|&it| self.record_wait(it, now, true));
        }
    }

    /// Records a wait that has no ticket.
    #[inline]
    pub(crate) fn record_wait(
        &mut self,
        scheduled_us: Micros,
        ended_us: Micros,
        is_answered: bool,
    ) {
        if self.measured_us.contains(&scheduled_us) {
            let slot = self
                .recent_slots
                .entry(scheduled_us - scheduled_us % SLOT_US)
                .or_default();
            slot.record_wait(scheduled_us, ended_us, is_answered);
        }
    }

    #[cold]
    fn record_deferred_waits(&mut self) {
        for (scheduled_times_us, ended_us) in std::mem::take(&mut self.deferred_waits) {
            (scheduled_times_us.iter()).for_each(|&it| self.record_wait(it, ended_us, true));
        }
    }

    /// Moves the slots that began long enough before `now` into the log.
    pub(crate) fn compact_slots(&mut self, now: Micros) {
        let old_slots = self
            .recent_slots
            .extract_if(|start_us, _| start_us + COMPACTION_AGE_US < now);
        for (start_us, slot) in old_slots {
            self.log
                .slots
                .entry(start_us)
                .or_default()
                .merge(&slot.to_sparse());
        }
    }

    pub(crate) fn take_live_waits(&mut self) -> WaitSlot {
        std::mem::take(&mut self.live).to_sparse()
    }

    /// Counts the inputs in `unanswered` with the time that they have waited until `now`.
    pub(crate) fn finish<'a>(
        mut self,
        now: Micros,
        unanswered: impl Iterator<Item = &'a PendingWaits>,
    ) -> WaitLog {
        for &scheduled_us in unanswered.flat_map(|pending| &pending.scheduled_us) {
            self.record_wait(scheduled_us, now, false);
        }
        self.into_log()
    }

    pub(crate) fn into_log(mut self) -> WaitLog {
        self.record_deferred_waits();
        self.compact_slots(Micros::MAX);
        self.log
    }
}

#[cfg(test)]
mod tests;
