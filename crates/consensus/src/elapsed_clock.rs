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
//! An owner's heartbeats date its reading. Liars can falsify those, and be 2 of the only 5 included
//! owners. So a reading is also recent if its tick is: if 5 replicas have stated within 3 s that they
//! had signed no tick above `m`, none above it was decided, and no correct set above
//! `m + MAX_OPEN_TICKS` existed. That takes about 65 ticks after an outage, whatever the liars state.
//!
//! If 3 sets of a tick state a stall, the clock of each of them that lists a command expires dates
//! by itself, for the rest of the period. If fewer do, their commands do not count, and are listed
//! again.

use crate::message::InputSet;
use crate::timing::{FIRST_TICK, MAX_OPEN_TICKS, MAX_ORDERED_READING_AGE};
use crate::{MILLISECOND, Micros};
use std::collections::VecDeque;
use vumara_protocol::{AGREEMENT_QUORUM, REPLICA_COUNT, ReplicaId};

/// The least time between two kept statements of one replica about its signed ticks.
const SIGNED_TICK_INTERVAL: Micros = 50 * MILLISECOND;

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
    /// By replica, the tick of that set.
    ordered_ticks: [u64; REPLICA_COUNT],
    /// By replica, ascending times of the last 3 s, each with a tick above which it had not signed then.
    signed_ticks: [VecDeque<(Micros, u64)>; REPLICA_COUNT],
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
            ordered_ticks: [0; _],
            signed_ticks: Default::default(),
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

    /// Records that `replica` had signed no tick above `max_signed_tick` at `time`.
    pub(crate) fn record_signed_tick(
        &mut self,
        replica: ReplicaId,
        time: Micros,
        max_signed_tick: Option<u64>,
    ) {
        let entries = &mut self.signed_ticks[replica.index()];
        if let Some(tick) = max_signed_tick
            && time > self.resumed_at
            && (entries.back()).is_none_or(|last| time >= last.0 + SIGNED_TICK_INTERVAL)
        {
            entries.retain(|entry| entry.0 + MAX_ORDERED_READING_AGE >= time);
            entries.push_back((time, tick));
        }
    }

    /// Returns the tick above which every set of a correct owner has a recent reading.
    fn find_last_old_tick(&self, now: Micros) -> u64 {
        let mut ticks = self.signed_ticks.each_ref().map(|entries| {
            let oldest = entries
                .iter()
                .find(|it| it.0 + MAX_ORDERED_READING_AGE >= now);
            oldest.map_or(u64::MAX, |entry| entry.1)
        });
        ticks.sort_unstable();
        (ticks[AGREEMENT_QUORUM - 1].max(FIRST_TICK)).saturating_add(MAX_OPEN_TICKS)
    }

    /// Returns the age of the last applied reading of `owner`, by its own heartbeats.
    fn compute_reading_age_ms(&self, now: Micros, owner: ReplicaId) -> Option<u64> {
        let current_ms = self
            .read_ms(now)
            .wrapping_add(self.offsets_ms[owner.index()]?);
        let age_ms = current_ms.wrapping_sub(self.ordered_readings_ms[owner.index()]?);
        // Rounding can make an age slightly negative, and a restart makes it random.
        Some(age_ms.cast_signed().unsigned_abs())
    }

    pub(crate) fn record_applied_set(&mut self, set: &InputSet) {
        self.ordered_ticks[set.owner.index()] = set.tick;
        self.ordered_readings_ms[set.owner.index()] = set
            .get_statement()
            .map(|statement| statement.elapsed_clock_ms);
    }

    /// See [`crate::message::OwnerStatement::is_stalled`].
    pub(crate) fn is_stalled(&self, now: Micros) -> bool {
        let last_old_tick = self.find_last_old_tick(now);
        let recent = ReplicaId::all().filter(|owner| {
            self.ordered_ticks[owner.index()] > last_old_tick
                || (self.compute_reading_age_ms(now, *owner))
                    .is_some_and(|age_ms| age_ms <= MAX_ORDERED_READING_AGE / MILLISECOND)
        });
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

    /// No heartbeat dates a reading.
    #[test]
    fn set_is_recent_if_its_tick_was_not_open_3_s_ago_by_5_replicas() {
        let signed_tick = FIRST_TICK + 100;
        let (old_tick, last_time) = (
            signed_tick + MAX_OPEN_TICKS,
            SECOND + MAX_ORDERED_READING_AGE,
        );
        for (replica_count, tick, now, expected) in [
            (5, old_tick + 1, last_time, false),
            (7, old_tick + 1, last_time, false),
            (4, old_tick + 1, last_time, true),
            (5, old_tick, last_time, true),
            (7, old_tick, last_time, true),
            (5, old_tick + 1, last_time + 1, true),
        ] {
            let mut clock = ElapsedClock::new(get_replica(0), 0);
            for index in 0..replica_count {
                let stated_tick = [
                    0,
                    0,
                    signed_tick,
                    signed_tick,
                    signed_tick,
                    signed_tick,
                    u64::MAX,
                ];
                clock.record_signed_tick(get_replica(index), SECOND, Some(stated_tick[index]));
            }
            for owner in 2..7 {
                let set = create_set_with_clock(owner, &[], 0, false);
                clock.record_applied_set(&InputSet { tick, ..set });
            }
            assert_eq!(
                clock.is_stalled(now),
                expected,
                "replica_count={replica_count} tick={tick} now={now}"
            );
        }
    }

    #[test]
    fn stored_set_of_an_earlier_process_is_not_recent() {
        let mut clock = create_running_clock();
        clock.record_heartbeat(get_replica(4), SECOND, 1 << 60);
        assert!(clock.is_stalled(SECOND));
    }
}
