//! The part of a schedule in which liars try to fill the disks, and to prolong a replica's return.

use super::{Event, Scheduler};
use crate::{Behaviour, Config, Fault, MILLISECOND, Micros, SECOND};
use rand::RngExt;
use vumara_adversary::peer::{Padding, PeerFault};
use vumara_protocol::{MAX_FAULTY_COUNT, ReplicaId, ReplicaMask};

/// In each 1,000,000,000 seeds that run one cluster, those from this offset on begin with this part.
pub const EXHAUSTION_SEED_OFFSET: u64 = 900_000_000;
/// It holds the padded ticks of a checkpoint interval and 1.5 s, and fills within 2.5 s.
const MAX_LOG_BYTES: usize = 12 << 20;
const MAX_PADDING_BYTES: u16 = 16_000;
const OUTAGE_DURATIONS_US: std::ops::Range<Micros> = SECOND..8 * SECOND;

pub(super) fn has_exhaustion(seed: u64) -> bool {
    seed % 1_000_000_000 >= EXHAUSTION_SEED_OFFSET
}

/// Gives the cluster 2 liars, and a log that they can fill within a schedule.
pub(super) fn limit_log(config: &mut Config) {
    let settings = &mut config.settings;
    settings.max_log_bytes = Some(MAX_LOG_BYTES);
    settings.checkpoint_interval_ms = settings.checkpoint_interval_ms.min(500);
    settings.min_tick_interval_us = settings.min_tick_interval_us.max(8 * MILLISECOND);
    let candidates = ReplicaId::all().cycle().skip(config.seed as usize % 7);
    for replica in candidates.take(MAX_FAULTY_COUNT) {
        if config.faulty.len() < MAX_FAULTY_COUNT {
            config.faulty.insert(replica);
        }
    }
}

impl Scheduler {
    /// The liars pad and withhold to the end. One correct replica is away for a while, under faults
    /// of `kinds`, and the liars may stop when it returns.
    pub(super) fn run_exhaustion(&mut self, kinds: &[Event]) {
        let padding = Padding {
            byte_count: self.choose(&[2_000, MAX_PADDING_BYTES, MAX_PADDING_BYTES]),
            finality_victims: self.draw_victims(),
            checkpoint_victims: self.draw_victims(),
        };
        for fault in [PeerFault::Padding(padding), PeerFault::SlowSnapshot] {
            self.simulation.begin_fault(Fault::Byzantine {
                replicas: self.faulty,
                behaviour: Behaviour::Peer(fault),
            });
        }
        let replicas = self.draw_subset(self.faulty.complement(), 1);
        let absence = match self.random.random() {
            true => self.draw_crash(replicas),
            false => Fault::Pause { replicas },
        };
        let duration_us = self.random.random_range(OUTAGE_DURATIONS_US);
        self.inject_fault(absence, duration_us);
        let delay_us = self.random.random_range(0..duration_us);
        self.advance_time(delay_us);
        let event = self.choose(kinds);
        self.inject_event(event);
        self.advance_time(duration_us - delay_us);
        if self.random.random() {
            self.inject_event(Event::Silence);
        }
        self.advance_time(2 * SECOND);
    }

    fn draw_victims(&mut self) -> ReplicaMask {
        match self.random.random_range(0..4) {
            0 => ReplicaMask::default(),
            1 => self.draw_subset(self.faulty.complement(), 1),
            _ => ReplicaMask::ALL,
        }
    }
}
