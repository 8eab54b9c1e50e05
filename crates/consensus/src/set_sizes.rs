//! The size of recent sets, which limits this replica's own and exposes padded ones.
//!
//! A padded set costs every replica disk and processor time, so it is echoed as absent. All replicas
//! measure the same applied ticks, and an owner lists only half of what the others accept.
//!
//! Sets would take several latencies to grow to the backlog of a long tick or an outage, so its owners list
//! more at once. The sets of the echoed tick count too, so 3 such owners make the others accept that.

use crate::message::InputSet;
use crate::ranking::find_third_highest;
use crate::{Micros, SECOND};
use vumara_protocol::MAX_COMMAND_BYTES;

/// Sets may double with each latency of a tick.
const GROWTH_FACTOR: u64 = 2;
const PADDING_FACTOR: u64 = 2 * GROWTH_FACTOR;
/// Any set may be this much larger, so that a burst needs no ramp.
const SLACK_INPUT_COUNT: u64 = 1_024;
const BYTES_PER_INPUT: u64 = 12;
const SLACK_BYTES: u64 = MAX_COMMAND_BYTES as u64 + BYTES_PER_INPUT * SLACK_INPUT_COUNT;
/// After a tick of 1 s or more, a set may list this fraction of the listing window.
const WINDOW_DIVISOR: u64 = 8;
/// After a restart, a set may list one input per this many devices.
const BACKLOG_DIVISOR: u32 = 32;
/// A peak decays over about this many ticks, which is far more than are in flight.
const DECAY_TICK_COUNT: u64 = 128;

/// The decaying peaks of a tick's third largest set, which is at most a correct owner's.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SetSizes {
    input_count: u64,
    byte_count: u64,
    /// The inputs that this replica may list after a long tick or a restart. It decays like the peaks.
    backlog_count: u64,
}

fn measure_set(set: &InputSet) -> [u64; 2] {
    [set.get_input_count() as u64, set.inputs.bytes.len() as u64]
}

/// Returns the most bytes of inputs in a set that is not padded, beside a peak of `peak_byte_count`.
pub(crate) fn compute_max_accepted_bytes(peak_byte_count: u64) -> u64 {
    PADDING_FACTOR * peak_byte_count + SLACK_BYTES
}

impl SetSizes {
    pub(crate) fn record_outage(&mut self, device_count: u32) {
        self.backlog_count = (self.backlog_count).max((device_count / BACKLOG_DIVISOR).into());
    }

    /// Records that a tick has run for `waiting_time`. Later ones then start less often, and have more inputs.
    pub(crate) fn record_waiting_time(&mut self, waiting_time: Micros, window_size: usize) {
        let input_count = window_size as u64 * waiting_time.min(SECOND) / (WINDOW_DIVISOR * SECOND);
        self.backlog_count = self.backlog_count.max(input_count);
    }

    /// Records that this replica's `set` is excluded. It may be the only one with a backlog.
    pub(crate) fn record_exclusion(&mut self, set: &InputSet) {
        if self.is_padded(set) {
            self.backlog_count = 0;
        }
    }

    /// Records the sets of one tick.
    pub(crate) fn record_sets<'a>(&mut self, sets: impl Iterator<Item = &'a InputSet> + Clone) {
        self.backlog_count -= self.backlog_count.div_ceil(DECAY_TICK_COUNT);
        for (index, peak) in [&mut self.input_count, &mut self.byte_count]
            .into_iter()
            .enumerate()
        {
            let size = find_third_highest(sets.clone().map(|set| measure_set(set)[index]));
            // Rounding up lets it reach 0, where a restarted replica starts.
            *peak = (*peak - peak.div_ceil(DECAY_TICK_COUNT)).max(size.unwrap_or(0));
        }
    }

    /// The most inputs that this replica lists in one set.
    pub(crate) fn get_max_input_count(self) -> usize {
        (GROWTH_FACTOR * self.input_count + SLACK_INPUT_COUNT).max(self.backlog_count) as usize
    }

    /// The most bytes of inputs in one set of this replica.
    pub(crate) fn get_max_byte_count(self) -> usize {
        let backlog_bytes = BYTES_PER_INPUT * self.backlog_count;
        (GROWTH_FACTOR * self.byte_count + SLACK_BYTES).max(backlog_bytes) as usize
    }

    pub(crate) fn is_padded(self, set: &InputSet) -> bool {
        let [input_count, byte_count] = measure_set(set);
        input_count > PADDING_FACTOR * self.input_count + SLACK_INPUT_COUNT
            || byte_count > compute_max_accepted_bytes(self.byte_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{create_report, create_set};

    fn create(input_count: usize) -> InputSet {
        let reports = (0..input_count as u32).map(|device| create_report(device, 1));
        create_set(0, &Vec::from_iter(reports))
    }

    #[test]
    fn backlog_of_an_outage_needs_no_ramp_unless_the_peers_refuse_it() {
        let mut sizes = SetSizes::default();
        sizes.record_outage(640_000);
        sizes.record_exclusion(&create(1_024));
        assert_eq!(sizes.get_max_input_count(), 20_000);
        sizes.record_exclusion(&create(20_000));
        assert_eq!(sizes.get_max_input_count(), 1_024);
    }

    #[test]
    fn sets_grow_with_the_wait_of_a_tick_up_to_1_s() {
        for (waiting_time, expected) in [
            (SECOND / 50, 1_024),
            (SECOND / 2, 10_000),
            (9 * SECOND, 20_000),
        ] {
            let mut sizes = SetSizes::default();
            sizes.record_waiting_time(waiting_time, 160_000);
            assert_eq!(sizes.get_max_input_count(), expected);
        }
    }

    #[test]
    fn two_owners_can_neither_raise_the_limit_nor_make_a_correct_set_look_padded() {
        let mut sizes = SetSizes::default();
        let sets = [9_000, 9_000, 500, 500, 500].map(create);
        sizes.record_sets(sets.iter());
        assert!(sizes.is_padded(&sets[0]));
        let largest = create(sizes.get_max_input_count());
        assert_eq!(largest.get_input_count(), 2_024);
        (0..64).for_each(|_| sizes.record_sets([0; 7].map(create).iter()));
        assert!(!sizes.is_padded(&largest));
        (0..1_000).for_each(|_| sizes.record_sets([0; 7].map(create).iter()));
        let restarted = SetSizes::default();
        assert!(!restarted.is_padded(&create(sizes.get_max_input_count())));
    }
}
