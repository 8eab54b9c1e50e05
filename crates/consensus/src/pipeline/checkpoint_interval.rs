//! Five replicas must checkpoint the same batch before any prunes, whatever their settings are.

use crate::Settings;
use crate::settings::CHECKPOINT_INTERVALS_MS;
use vumara_protocol::{AGREEMENT_QUORUM, REPLICA_COUNT};

#[derive(Debug)]
pub(crate) struct CheckpointInterval {
    configured_ms: u16,
    agreed_ms: u16,
}

impl CheckpointInterval {
    pub(super) fn new(settings: &Settings) -> Self {
        let configured_ms = u16::try_from(settings.checkpoint_interval_ms).unwrap_or(u16::MAX);
        Self {
            configured_ms,
            agreed_ms: configured_ms,
        }
    }

    pub(crate) fn get_configured_ms(&self) -> u16 {
        self.configured_ms
    }

    pub(super) fn get_agreed_ms(&self) -> u64 {
        self.agreed_ms.into()
    }

    /// Takes the median of the own value and those that the live peers state. It needs 5 values, so
    /// 2 faulty replicas cannot move it beyond those of the correct ones.
    pub(crate) fn adopt_median(&mut self, stated_ms: impl Iterator<Item = u16>) {
        let (mut values, mut count) = ([self.configured_ms; REPLICA_COUNT], 1);
        let valid = stated_ms.filter(|it| CHECKPOINT_INTERVALS_MS.contains(&u64::from(*it)));
        for (slot, value) in values[1..].iter_mut().zip(valid) {
            (*slot, count) = (value, count + 1);
        }
        if count >= AGREEMENT_QUORUM {
            values[..count].sort_unstable();
            self.agreed_ms = values[(count - 1) / 2];
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_majority_moves_the_interval_and_two_peers_do_not() {
        let cases: [(&[u16], u64); 7] = [
            (&[10, 10], 8_000),
            (&[10, 10, 8_000, 8_000], 8_000),
            (&[10, 10, 8_000, 8_000, 8_000], 8_000),
            (&[60_000, 60_000, 8_000, 8_000], 8_000),
            (&[0, 0, 0, 0, 0, 0], 8_000),
            (&[500, 500, 500, 500, 8_000, 8_000], 500),
            (&[500, 500, 500, 500, 60_000, 60_000], 500),
        ];
        for (stated_ms, expected_ms) in cases {
            let mut interval = CheckpointInterval::new(&Settings::default());
            interval.adopt_median(stated_ms.iter().copied());
            assert_eq!(interval.get_agreed_ms(), expected_ms, "{stated_ms:?}");
        }
    }

    /// Three replicas have 7,001 ms and four 8,000, and the first lacks its link to one of the four.
    #[test]
    #[should_panic(expected = "the medians differ")]
    fn replicas_with_unequal_settings_and_different_live_peers_agree() {
        let compute_median = |stated_ms: &[u16]| {
            let mut interval = CheckpointInterval::new(&Settings {
                checkpoint_interval_ms: 7_001,
                ..Settings::default()
            });
            interval.adopt_median(stated_ms.iter().copied());
            interval.get_agreed_ms()
        };
        let stated_ms = [7_001, 7_001, 8_000, 8_000, 8_000, 8_000];
        let medians = [5, 6].map(|count| compute_median(&stated_ms[..count]));
        assert_eq!(medians[0], medians[1], "the medians differ");
    }
}
