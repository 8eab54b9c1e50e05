//! The size of recent sets, which limits this replica's own and exposes padded ones.
//!
//! A padded set costs every replica disk and processor time, so it is echoed as absent. All replicas
//! measure the same applied ticks, and an owner lists only half of what the others accept.

use crate::message::InputSet;
use crate::ranking::find_third_highest;
use vumara_protocol::MAX_COMMAND_BYTES;

/// Sets may double with each latency of a tick.
const GROWTH_FACTOR: u64 = 2;
const PADDING_FACTOR: u64 = 2 * GROWTH_FACTOR;
/// Any set may be this much larger, so that a burst needs no ramp.
const SLACK_INPUT_COUNT: u64 = 1_024;
const SLACK_BYTES: u64 = MAX_COMMAND_BYTES as u64 + 12 * SLACK_INPUT_COUNT;
/// A peak decays over about this many ticks, which is far more than are in flight.
const DECAY_TICK_COUNT: u64 = 128;

/// The decaying peaks of a tick's third largest set, which is at most a correct owner's.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SetSizes {
    input_count: u64,
    byte_count: u64,
}

fn measure_set(set: &InputSet) -> [u64; 2] {
    [set.get_input_count() as u64, set.inputs.bytes.len() as u64]
}

impl SetSizes {
    /// Records the sets of one tick.
    pub(crate) fn record_sets<'a>(&mut self, sets: impl Iterator<Item = &'a InputSet> + Clone) {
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
        (GROWTH_FACTOR * self.input_count + SLACK_INPUT_COUNT) as usize
    }

    /// The most bytes of inputs in one set of this replica.
    pub(crate) fn get_max_byte_count(self) -> usize {
        (GROWTH_FACTOR * self.byte_count + SLACK_BYTES) as usize
    }

    pub(crate) fn is_padded(self, set: &InputSet) -> bool {
        let [input_count, byte_count] = measure_set(set);
        input_count > PADDING_FACTOR * self.input_count + SLACK_INPUT_COUNT
            || byte_count > PADDING_FACTOR * self.byte_count + SLACK_BYTES
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{create_report, create_set};

    #[test]
    fn two_owners_can_neither_raise_the_limit_nor_make_a_correct_set_look_padded() {
        let create = |input_count: usize| {
            let reports = (0..input_count as u32).map(|device| create_report(device, 1));
            create_set(0, &Vec::from_iter(reports))
        };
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
