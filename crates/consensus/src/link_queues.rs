//! Measures how long messages queue on the way to a quorum: in links, and behind busy processors.
//!
//! Heartbeats queue behind sets, so that is the excess of a peer's round trip over its lowest. The
//! fourth lowest excess counts, which 2 liars cannot raise above that of a correct peer.

use crate::ranking::ReplicaList;
use crate::{Micros, SECOND};
use vumara_protocol::{AGREEMENT_QUORUM, REPLICA_COUNT};

/// The lowest round trips of this long replace the earlier ones, so a longer route is no queue for
/// more than twice this time.
const PROBE_DURATION: Micros = 5 * SECOND;

#[derive(Debug)]
pub(crate) struct LinkQueues {
    /// By peer, the lowest round trip since the start of the previous probe, and of the current one.
    base_round_trips: [Micros; REPLICA_COUNT],
    probed_round_trips: [Micros; REPLICA_COUNT],
    probe_started_at: Micros,
}

impl LinkQueues {
    pub(crate) fn new() -> Self {
        Self {
            base_round_trips: [Micros::MAX; _],
            probed_round_trips: [Micros::MAX; _],
            probe_started_at: 0,
        }
    }

    /// Returns the queue delay, given the recent `round_trips` by replica. With `exceeds_floor` the
    /// probe restarts, since a queue that the window itself keeps filled would count as a longer route.
    pub(crate) fn measure_delay(
        &mut self,
        now: Micros,
        round_trips: impl Iterator<Item = Option<Micros>>,
        exceeds_floor: bool,
    ) -> Micros {
        if exceeds_floor || now >= self.probe_started_at + PROBE_DURATION {
            let probed = std::mem::replace(&mut self.probed_round_trips, [Micros::MAX; _]);
            self.probe_started_at = now;
            if !exceeds_floor {
                self.base_round_trips = probed;
            }
        }
        let mut delays = ReplicaList::new();
        for (index, round_trip) in round_trips.enumerate() {
            if let Some(round_trip) = round_trip {
                for lowest in [&mut self.base_round_trips, &mut self.probed_round_trips] {
                    lowest[index] = round_trip.min(lowest[index]);
                }
                delays.push(round_trip - self.base_round_trips[index]);
            }
        }
        delays.sort_unstable();
        (delays.into_iter().take(AGREEMENT_QUORUM - 1).next_back()).unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MILLISECOND;

    /// A round trip of 0 stands for this replica, or for a silent peer.
    fn measure_ms(
        queues: &mut LinkQueues,
        now_s: u64,
        round_trips_ms: [u64; 7],
        exceeds_floor: bool,
    ) -> u64 {
        let round_trips = round_trips_ms.map(|ms| (ms > 0).then_some(ms * MILLISECOND));
        queues.measure_delay(now_s * SECOND, round_trips.into_iter(), exceeds_floor) / MILLISECOND
    }

    #[test]
    fn neither_distance_nor_2_liars_are_a_queue_but_one_needed_link_is() {
        let queues = &mut LinkQueues::new();
        assert_eq!(measure_ms(queues, 0, [0, 20, 20, 20, 300, 1, 1], false), 0);
        assert_eq!(
            measure_ms(queues, 1, [0, 20, 20, 23, 300, 500, 500], false),
            3
        );
        assert_eq!(measure_ms(queues, 2, [0, 20, 20, 90, 300, 0, 0], false), 70);
    }

    #[test]
    fn longer_route_counts_as_a_queue_until_a_probe_at_the_floor_has_ended() {
        for (exceeds_floor, expected_ms) in [(false, 0), (true, 80)] {
            let queues = &mut LinkQueues::new();
            measure_ms(queues, 0, [20; 7], false);
            let delays_ms = Vec::from_iter(
                (1..=10).map(|now_s| measure_ms(queues, now_s, [100; 7], exceeds_floor)),
            );
            assert_eq!((delays_ms[8], delays_ms[9]), (80, expected_ms));
        }
    }
}
