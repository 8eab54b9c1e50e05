//! When one link carries nothing, and when its address changes. Both follow from the time alone.

use std::ops::Range;

use rand::RngExt;

use crate::{Address, LinkProfile, MILLISECOND, Micros, SECOND};

/// An interval that repeats.
#[derive(Clone, Copy, Debug)]
struct Periodic {
    offset_us: Micros,
    duration_us: Micros,
    period_us: Micros,
}

impl Periodic {
    fn draw(duration_ms: u64, period_s: u64, random: &mut impl RngExt) -> Option<Self> {
        let period_us = period_s * SECOND;
        (period_us > 0).then(|| Self {
            offset_us: random.random_range(0..period_us),
            duration_us: duration_ms * MILLISECOND,
            period_us,
        })
    }

    /// Returns how many occurrences have begun by `time`.
    fn count_starts(self, time: Micros) -> u64 {
        (time + self.period_us - self.offset_us) / self.period_us
    }

    /// Returns the first occurrence that ends after `time`.
    fn find_next(self, time: Micros) -> Range<Micros> {
        let index = self.count_starts(time.saturating_sub(self.duration_us));
        let start = self.offset_us + index * self.period_us;
        start..start + self.duration_us
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Coverage {
    /// The gaps and the lost calls.
    silences: [Option<Periodic>; 2],
    address_changes: Option<Periodic>,
}

impl Coverage {
    pub(crate) fn draw(profile: &LinkProfile, random: &mut impl RngExt) -> Self {
        Self {
            silences: [
                Periodic::draw(profile.gap_ms, profile.gap_period_s, random),
                Periodic::draw(profile.lost_call_ms, profile.lost_call_period_s, random),
            ],
            address_changes: Periodic::draw(0, profile.address_period_s, random),
        }
    }

    pub(crate) fn get_address(&self, time: Micros) -> Address {
        Address(self.address_changes.map_or(0, |it| it.count_starts(time)))
    }

    /// Returns the time within `interval` in which the link carries nothing, or one of `blackouts` lasts.
    pub(crate) fn measure_silence(
        &self,
        interval: Range<Micros>,
        blackouts: &[Range<Micros>],
    ) -> Micros {
        let (mut time, mut total_us) = (interval.start, 0);
        loop {
            let next = (self.silences.iter().flatten().map(|it| it.find_next(time)))
                .chain(blackouts.iter().cloned())
                .map(|it| it.start.max(time)..it.end.min(interval.end))
                .filter(|it| !it.is_empty())
                .min_by_key(|it| it.start);
            let Some(silence) = next else {
                return total_us;
            };
            total_us += silence.end - silence.start;
            time = silence.end;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overlapping_silences_count_once() {
        let create_periodic = |offset_us, duration_us, period_us| {
            Some(Periodic {
                offset_us,
                duration_us,
                period_us,
            })
        };
        let coverage = Coverage {
            silences: [create_periodic(7, 3, 10), create_periodic(15, 24, 100)],
            address_changes: None,
        };
        let blackouts = [30..52, 140..141];
        let is_silent = |time: &Micros| {
            time % 10 >= 7
                || (15..39).contains(&(time % 100))
                || blackouts.iter().any(|it| it.contains(time))
        };
        for start in 25..150 {
            for end in start..260 {
                let expected = (start..end).filter(is_silent).count() as Micros;
                assert_eq!(
                    coverage.measure_silence(start..end, &blackouts),
                    expected,
                    "start={start} end={end}"
                );
            }
        }
    }
}
