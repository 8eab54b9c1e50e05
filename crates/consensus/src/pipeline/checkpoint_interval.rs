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
}
