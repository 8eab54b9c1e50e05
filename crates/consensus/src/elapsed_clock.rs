//! This replica's elapsed-time clock, and whether the applied ticks have recent readings of 5 such clocks.
//!
//! Execution expires a proposal once 3 clocks show that its window has passed. The first ticks after
//! an outage can still consist of sets from before it, so an owner states a stall until it has
//! applied recent readings of 5 replicas, of which 3 are correct.
//!
//! Each set has a reading of a monotonic clock that counts pauses and suspensions. A process starts
//! it at a random value, so a restart reads as a very long time. A batch with a command, and the
//! last of a period, has each owner's newest reading. A reading is recent for 3 s.
//!
//! If 3 sets of a tick state a stall, the clock of each of them that lists a command expires dates
//! by itself, for the rest of the period. If fewer do, their commands do not count, and are listed
//! again.

use crate::message::InputSet;
use crate::timing::MAX_ORDERED_READING_AGE;
use crate::{MILLISECOND, Micros};
use vumara_protocol::{AGREEMENT_QUORUM, REPLICA_COUNT, ReplicaId};

/// See [`vumara_protocol::OwnerClocks`].
#[derive(Debug)]
pub(crate) struct ElapsedClock {
    own: ReplicaId,
    origin_ms: u64,
    /// The time that the monotonic clock has not counted.
    suspended_duration: Micros,
    /// When the last suspension was reported.
    resumed_at: Micros,
    /// By replica, an upper bound of its clock minus this one. All differences wrap around.
    offsets_ms: [Option<u64>; REPLICA_COUNT],
    /// By replica, the reading in its last applied set.
    ordered_readings_ms: [Option<u64>; REPLICA_COUNT],
}

impl ElapsedClock {
    /// `origin_ms` is random, and new on every start.
    pub(crate) fn new(own: ReplicaId, origin_ms: u64) -> Self {
        Self {
            own,
            origin_ms,
            suspended_duration: 0,
            resumed_at: 0,
            offsets_ms: std::array::from_fn(|index| (index == own.index()).then_some(0)),
            ordered_readings_ms: [None; _],
        }
    }

    pub(crate) fn read_ms(&self, now: Micros) -> u64 {
        (self.origin_ms).wrapping_add((now + self.suspended_duration) / MILLISECOND)
    }

    /// Adds a suspension of `duration` that ended by `now`, and forgets what peers stated before.
    pub(crate) fn add_suspension(&mut self, now: Micros, duration: Micros) {
        *self = Self {
            suspended_duration: self.suspended_duration + duration,
            resumed_at: now,
            ..Self::new(self.own, self.origin_ms)
        };
    }

    /// Records that the clock of `peer` showed `reading_ms` after `challenged_at`.
    pub(crate) fn record_heartbeat(
        &mut self,
        peer: ReplicaId,
        challenged_at: Micros,
        reading_ms: u64,
    ) {
        if challenged_at > self.resumed_at {
            self.offsets_ms[peer.index()] =
                Some(reading_ms.wrapping_sub(self.read_ms(challenged_at)));
        }
    }

    pub(crate) fn record_applied_set(&mut self, set: &InputSet) {
        self.ordered_readings_ms[set.owner.index()] = set
            .get_statement()
            .map(|statement| statement.elapsed_clock_ms);
    }

    /// See [`crate::message::OwnerStatement::is_stalled`].
    pub(crate) fn is_stalled(&self, now: Micros) -> bool {
        let ages_ms = (self.offsets_ms.iter().zip(self.ordered_readings_ms)).filter_map(
            |(offset_ms, ordered_ms)| {
                let current_ms = self.read_ms(now).wrapping_add((*offset_ms)?);
                // Rounding can make an age slightly negative, and a restart makes it random.
                Some(
                    current_ms
                        .wrapping_sub(ordered_ms?)
                        .cast_signed()
                        .unsigned_abs(),
                )
            },
        );
        let recent = ages_ms.filter(|age_ms| *age_ms <= MAX_ORDERED_READING_AGE / MILLISECOND);
        recent.count() < AGREEMENT_QUORUM
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SECOND;
    use crate::test_support::{create_set_with_clock, get_replica};

    /// Replica `index` has started its clock at `index` hours.
    fn read_peer_ms(index: usize, time: Micros) -> u64 {
        index as u64 * 3_600_000 + time / MILLISECOND
    }

    fn apply_sets(clock: &mut ElapsedClock, owners: std::ops::Range<usize>, sent_at: Micros) {
        for owner in owners {
            let set = create_set_with_clock(owner, &[], read_peer_ms(owner, sent_at), false);
            clock.record_applied_set(&set);
        }
    }

    fn record_heartbeats(clock: &mut ElapsedClock, challenged_at: Micros, sent_at: Micros) {
        for peer in 1..5 {
            clock.record_heartbeat(
                get_replica(peer),
                challenged_at,
                read_peer_ms(peer, sent_at),
            );
        }
    }

    fn create_running_clock() -> ElapsedClock {
        let mut clock = ElapsedClock::new(get_replica(0), 0);
        record_heartbeats(&mut clock, SECOND, SECOND);
        assert!(clock.is_stalled(SECOND));
        apply_sets(&mut clock, 0..5, SECOND);
        assert!(!clock.is_stalled(SECOND + MAX_ORDERED_READING_AGE));
        clock
    }

    #[test]
    fn stall_ends_only_with_5_sets_from_after_the_outage() {
        let (mut clock, now) = (create_running_clock(), 80 * SECOND);
        apply_sets(&mut clock, 0..5, 2 * SECOND);
        assert!(clock.is_stalled(now));
        apply_sets(&mut clock, 0..4, now);
        assert!(clock.is_stalled(now));
        apply_sets(&mut clock, 4..5, now);
        assert!(!clock.is_stalled(now));
    }

    #[test]
    fn messages_from_before_a_suspension_do_not_hide_it() {
        let (mut clock, now) = (create_running_clock(), 2 * SECOND);
        clock.add_suspension(SECOND, 80 * SECOND);
        assert_eq!(clock.read_ms(now), 82_000);
        record_heartbeats(&mut clock, SECOND, SECOND);
        apply_sets(&mut clock, 1..5, SECOND);
        apply_sets(&mut clock, 0..1, 82 * SECOND);
        assert!(clock.is_stalled(now));
        record_heartbeats(&mut clock, now, 82 * SECOND);
        apply_sets(&mut clock, 1..5, 82 * SECOND);
        assert!(!clock.is_stalled(now));
    }

    #[test]
    fn stored_set_of_an_earlier_process_is_not_recent() {
        let mut clock = create_running_clock();
        clock.record_heartbeat(get_replica(4), SECOND, 1 << 60);
        assert!(clock.is_stalled(SECOND));
    }
}
