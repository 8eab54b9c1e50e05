//! What a replica knows about each peer, and the work that each may cause.
//!
//! # Limits per peer
//!
//! - **Ticks:** Up to 64 past the last decided one, with one set, 3 unverified echoes and 24 such votes each.
//!   A signature is verified only when it can complete a quorum.
//! - **Sets:** 16 bytes per device per second, and at least 8 MiB/s. Each held set is passed on
//!   once outside the budgets.
//! - **Repairs:** 4 bytes per device per second, and at least 2 MiB/s
//! - **Batches and snapshots:** 16 bytes per device per second, and at least 2 MiB/s. They may peak
//!   at 6 times that, up to `serving_bytes_per_s`. A large snapshot counts as more devices.
//! - **Abstentions:** After its return, they start up to 128 ticks early, and 8 a second on average.
//! - **Other signatures:** 500 a second
//! - **A message that no correct replica sends:** The peer is ignored for 100 ms.

use crate::clocks::WallClock;
use crate::evidence::RecentStatements;
use crate::message::Heartbeat;
use crate::ranking::ReplicaList;
use crate::timing::{
    HEARTBEAT_INTERVAL, IGNORE_DURATION, MAX_HEARTBEAT_INTERVAL, MAX_HOP_BOUND,
    ROUND_TRIP_SAMPLE_COUNT, SILENCE_TIMEOUT, WINDOW_TICKS,
};
use crate::token_bucket::TokenBucket;
use crate::{MILLISECOND, Micros, SECOND, Settings};
use arrayvec::ArrayVec;
use std::collections::VecDeque;
use std::ops::{Index, IndexMut};
use std::sync::Arc;
use vumara_protocol::{
    AGREEMENT_QUORUM, Claim, DeviceRoster, EquivocationProof, REPLICA_COUNT, ReplicaId,
    ReplicaMask, TickStatement,
};

/// Signatures outside ticks. A correct peer sends about 10 a second, and 64 certificates at once
/// to a replica that is catching up.
const SIGNATURES_PER_S: u64 = 500;
/// This many round trips in a row that are under half of the median replace all earlier ones.
const RECENT_SAMPLE_COUNT: usize = 4;
/// Ticks that start early because a peer abstains from them. A restart needs at most a window of them.
const SKIPPED_TICKS_PER_S: u64 = 8;
/// Batches and snapshots. Each device yields about 4 bytes of batches a second.
const BULK_BYTES_PER_DEVICE_PER_S: u64 = 16;
/// A snapshot counts as one device per this many bytes, if that is more than the roster has.
const SNAPSHOT_BYTES_PER_DEVICE: u64 = 48;
/// A snapshot of 48 bytes per device then takes a twelfth of a second from 6 peers.
const PEAK_RATE_FACTOR: u64 = 6;
/// Repairs of ticks. Each device yields about 2 bytes a second in one owner's sets.
const REPAIR_BYTES_PER_DEVICE_PER_S: u64 = 4;
const MIN_BYTES_PER_S: u64 = 2 << 20;
/// The statements and short sets of a period and the open ticks, which a starting replica asks for at once.
const MIN_REPAIR_BURST_BYTES: u64 = 512 << 10;

#[derive(Debug)]
struct BulkRates {
    device_count: u64,
    /// See [`Settings::serving_bytes_per_s`].
    max_rate: u64,
}

impl BulkRates {
    /// Returns the peak rate and the sustained rate, for a snapshot of `byte_count` bytes.
    fn compute_rates(&self, byte_count: u64) -> [u64; 2] {
        let device_count = self
            .device_count
            .max(byte_count / SNAPSHOT_BYTES_PER_DEVICE);
        let sustained_rate = (device_count * BULK_BYTES_PER_DEVICE_PER_S).max(MIN_BYTES_PER_S);
        [
            (PEAK_RATE_FACTOR * sustained_rate).min(self.max_rate),
            sustained_rate,
        ]
    }
}

#[derive(Debug)]
pub(crate) struct Peer {
    /// The newest heartbeat, and when it arrived.
    heartbeat: Option<(Micros, Heartbeat)>,
    /// When its last silence ended.
    heard_since: Micros,
    round_trips: VecDeque<Micros>,
    /// The median of `round_trips`.
    pub(crate) round_trip: Micros,
    /// The third highest of `round_trips`, so that a stall counts only if it recurs.
    high_round_trip: Micros,
    ignored_until: Micros,
    pub(crate) violation_count: u64,
    pub(crate) excluded_set_count: u64,
    /// They let the peer find out after a restart that its disk is old.
    pub(crate) recent_statements: RecentStatements,
    /// The tick of its last abstention.
    pub(crate) abstained_tick: u64,
    /// Its abstentions start no later tick early.
    pub(crate) max_skipped_tick: u64,
    pub(crate) skip_budget: TokenBucket,
    pub(crate) equivocation: Option<EquivocationProof>,
    /// For verifications that a correct peer's message passes, so that they are not repeated.
    pub(crate) signature_budget: TokenBucket,
    /// For certificates of ticks whose keys are unknown. Those of a correct peer can fail in every
    /// response, and must leave `signature_budget` to the messages that lead to the missing key.
    pub(crate) unknown_key_budget: TokenBucket,
    /// Bounds the memory that its sets take.
    pub(crate) set_budget: TokenBucket,
    pub(crate) repair_budget: TokenBucket,
    /// The peak rate and the sustained rate.
    pub(crate) bulk_budgets: [TokenBucket; 2],
}

impl Peer {
    pub(crate) fn is_ignored(&self, now: Micros) -> bool {
        now < self.ignored_until
    }

    /// Ignores the peer for a while, because it sent something that no correct replica sends.
    pub(crate) fn record_violation(&mut self, now: Micros) {
        self.violation_count += 1;
        self.ignored_until = now + IGNORE_DURATION;
    }

    /// Records a statement of this peer that was not held before.
    pub(crate) fn record_statement(&mut self, statement: &Arc<TickStatement>) {
        self.recent_statements.record_statement(statement);
        if statement.claim == Claim::Abstain {
            self.abstained_tick = self.abstained_tick.max(statement.tick);
        }
    }

    pub(crate) fn record_heartbeat(&mut self, now: Micros, heartbeat: Heartbeat) {
        if self.get_heartbeat(now).is_none() {
            self.heard_since = now;
        }
        // A round trip that began before the end of an outage measures that outage.
        if (self.heard_since.max(1)..=now).contains(&heartbeat.returned_at) {
            // A backlog that arrives at once gives one sample, because it shows a delay that has ended.
            let is_in_burst = (self.heartbeat.as_ref())
                .is_some_and(|(arrived_at, _)| now < arrived_at + HEARTBEAT_INTERVAL / 8);
            if is_in_burst {
                self.round_trips.pop_back();
            } else if self.round_trips.len() == ROUND_TRIP_SAMPLE_COUNT {
                self.round_trips.pop_front();
            }
            (self.round_trips).push_back((now - heartbeat.returned_at).min(2 * MAX_HOP_BOUND));
            // The median would take 8 heartbeats to show that a delay has ended, and the high value 13.
            let older_count = self.round_trips.len().saturating_sub(RECENT_SAMPLE_COUNT);
            let is_far_lower = |sample: &Micros| 2 * sample + HEARTBEAT_INTERVAL < self.round_trip;
            if self.round_trips.range(older_count..).all(is_far_lower) {
                self.round_trips.drain(..older_count);
            }
            let mut samples: ArrayVec<_, ROUND_TRIP_SAMPLE_COUNT> =
                self.round_trips.iter().copied().collect();
            samples.sort_unstable();
            self.round_trip = samples[(samples.len() - 1) / 2];
            self.high_round_trip = samples[samples.len().saturating_sub(3)];
        }
        self.heartbeat = Some((now, heartbeat));
    }

    /// Returns the peer's heartbeat and its age since it was sent, unless the peer is silent.
    pub(crate) fn get_heartbeat(&self, now: Micros) -> Option<(Micros, &Heartbeat)> {
        let (arrived_at, heartbeat) = self.heartbeat.as_ref()?;
        let held_duration = now.saturating_sub(*arrived_at);
        (held_duration < SILENCE_TIMEOUT).then_some((held_duration + self.get_hop(), heartbeat))
    }

    /// Returns the lowest of the last few round trips, unless the peer is silent.
    pub(crate) fn find_recent_round_trip(&self, now: Micros) -> Option<Micros> {
        self.get_heartbeat(now)?;
        (self
            .round_trips
            .iter()
            .rev()
            .take(RECENT_SAMPLE_COUNT)
            .min())
        .copied()
    }

    pub(crate) fn get_hop(&self) -> Micros {
        self.round_trip / 2
    }

    /// Returns [`Heartbeat::returned_at`] for a heartbeat to this peer.
    pub(crate) fn compute_returned_at(&self, now: Micros) -> Micros {
        let heartbeat = self
            .heartbeat
            .as_ref()
            .filter(|_| self.get_heartbeat(now).is_some());
        heartbeat.map_or(0, |(arrived_at, heartbeat)| {
            heartbeat
                .sent_at
                .saturating_add(now.saturating_sub(*arrived_at))
        })
    }

    /// Returns [`Heartbeat::returned_challenge`] for a heartbeat to this peer.
    pub(crate) fn get_challenge(&self) -> u64 {
        (self.heartbeat.as_ref()).map_or(0, |(_, heartbeat)| heartbeat.challenge)
    }

    pub(crate) fn get_wall_clock(&self, now: Micros) -> Option<WallClock> {
        let (age, heartbeat) = self.get_heartbeat(now)?;
        Some(WallClock::new(
            now,
            heartbeat.wall_clock_ms.saturating_add(age / MILLISECOND),
        ))
    }
}

#[derive(Debug)]
pub(crate) struct Peers {
    bulk_rates: BulkRates,
    own: ReplicaId,
    peers: [Peer; REPLICA_COUNT],
}

impl Peers {
    pub(crate) fn new(own: ReplicaId, settings: &Settings, roster: &DeviceRoster) -> Self {
        let scale_rate = |rate: u64| (u64::from(roster.device_count()) * rate).max(MIN_BYTES_PER_S);
        let bulk_rates = BulkRates {
            device_count: roster.device_count().into(),
            max_rate: settings.serving_bytes_per_s,
        };
        let [peak_rate, sustained_rate] = bulk_rates.compute_rates(0);
        let peak_set_rate = 4 * scale_rate(REPAIR_BYTES_PER_DEVICE_PER_S);
        let repair_rate = scale_rate(REPAIR_BYTES_PER_DEVICE_PER_S);
        let set_bytes = u64::from(roster.device_count()) * REPAIR_BYTES_PER_DEVICE_PER_S;
        let repair_burst = SECOND * set_bytes.max(MIN_REPAIR_BURST_BYTES) / repair_rate;
        let peers = std::array::from_fn(|_| Peer {
            heartbeat: None,
            heard_since: 0,
            round_trips: VecDeque::new(),
            round_trip: 0,
            high_round_trip: 0,
            ignored_until: 0,
            violation_count: 0,
            excluded_set_count: 0,
            recent_statements: RecentStatements::default(),
            abstained_tick: 0,
            max_skipped_tick: 0,
            skip_budget: TokenBucket::new(
                SKIPPED_TICKS_PER_S,
                SECOND * WINDOW_TICKS / SKIPPED_TICKS_PER_S,
            ),
            equivocation: None,
            signature_budget: TokenBucket::new(SIGNATURES_PER_S, SECOND / 10),
            unknown_key_budget: TokenBucket::new(SIGNATURES_PER_S, SECOND / 10),
            set_budget: TokenBucket::new(peak_set_rate, SECOND),
            repair_budget: TokenBucket::new(repair_rate, repair_burst),
            bulk_budgets: [
                TokenBucket::new(peak_rate, SECOND / 50),
                TokenBucket::new(sustained_rate, 8 * SECOND),
            ],
        });
        Self {
            own,
            peers,
            bulk_rates,
        }
    }

    /// Sets the rates at which `peer` may fetch to those for a snapshot of `byte_count` bytes.
    pub(crate) fn scale_bulk_rates(&mut self, peer: ReplicaId, byte_count: u64) {
        let rates = self.bulk_rates.compute_rates(byte_count);
        for (budget, rate) in self[peer].bulk_budgets.iter_mut().zip(rates) {
            budget.set_rate(rate);
        }
    }

    pub(crate) fn iter_ids(&self) -> impl Iterator<Item = ReplicaId> + use<> {
        ReplicaMask::of(self.own).complement().iter()
    }

    /// Iterates over the heartbeats of the peers that are not silent, with their ages.
    pub(crate) fn iter_heartbeats(
        &self,
        now: Micros,
    ) -> impl Iterator<Item = (Micros, &Heartbeat)> {
        self.peers
            .iter()
            .filter_map(move |peer| peer.get_heartbeat(now))
    }

    /// Returns the peers that are neither silent nor starting.
    pub(crate) fn find_voters(&self, now: Micros) -> ReplicaMask {
        let is_voting = |id: &ReplicaId| {
            (self[*id].get_heartbeat(now))
                .is_some_and(|(_, heartbeat)| heartbeat.restart_nonce.is_none())
        };
        self.iter_ids().filter(is_voting).collect()
    }

    /// Returns the peers that are starting, or silent for longer than a correct one whose hops take up to `max_hop`.
    pub(crate) fn find_down_peers(&self, now: Micros, max_hop: Micros) -> ReplicaMask {
        let timeout = SILENCE_TIMEOUT.max(MAX_HEARTBEAT_INTERVAL + max_hop);
        let is_down = |id: &ReplicaId| {
            (self[*id].heartbeat.as_ref()).is_none_or(|(arrived_at, heartbeat)| {
                now >= arrived_at + timeout || heartbeat.restart_nonce.is_some()
            })
        };
        self.iter_ids().filter(is_down).collect()
    }

    /// Returns the peers that are not silent, nearest first.
    pub(crate) fn list_live(&self, now: Micros) -> ReplicaList<ReplicaId> {
        let is_live = |id: &ReplicaId| self[*id].get_heartbeat(now).is_some();
        let mut live: ReplicaList<_> = self.iter_ids().filter(is_live).collect();
        live.sort_by_key(|id| self[*id].round_trip);
        live
    }

    /// Returns the high round trip to the farthest peer that is not silent.
    pub(crate) fn compute_longest_round_trip(&self, now: Micros) -> Micros {
        let live = self
            .peers
            .iter()
            .filter(|peer| peer.get_heartbeat(now).is_some());
        live.map(|peer| peer.high_round_trip).max().unwrap_or(0)
    }

    /// Returns the median round trip to the fourth nearest of the `live` peers, which are sorted by it.
    pub(crate) fn get_median_quorum_round_trip(&self, live: &[ReplicaId]) -> Micros {
        let peer = live.iter().take(AGREEMENT_QUORUM - 1).next_back();
        peer.map_or(0, |id| self[*id].round_trip)
    }

    /// Returns the high round trip to the fourth nearest `live` peer, which a quorum needs.
    pub(crate) fn compute_quorum_round_trip(&self, live: &[ReplicaId]) -> Micros {
        let mut round_trips: ReplicaList<_> =
            live.iter().map(|id| self[*id].high_round_trip).collect();
        round_trips.sort_unstable();
        round_trips
            .into_iter()
            .take(AGREEMENT_QUORUM - 1)
            .next_back()
            .unwrap_or(0)
    }
}

impl Index<ReplicaId> for Peers {
    type Output = Peer;

    fn index(&self, replica: ReplicaId) -> &Peer {
        &self.peers[replica.index()]
    }
}

impl IndexMut<ReplicaId> for Peers {
    fn index_mut(&mut self, replica: ReplicaId) -> &mut Peer {
        &mut self.peers[replica.index()]
    }
}
