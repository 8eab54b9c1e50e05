//! What this replica knows of each peer, and how much work each may cause.

use crate::clocks::WallClock;
use crate::message::Heartbeat;
use crate::token_bucket::TokenBucket;
use crate::{MILLISECOND, Micros, SECOND, Settings};
use std::ops::{Index, IndexMut};
use vumara_protocol::{
    AGREEMENT_QUORUM, Certificate, DeviceRoster, MAX_FAULTY_COUNT, REPLICA_COUNT, ReplicaId,
    ReplicaMask, Vote,
};

/// A peer that sent something that no correct replica sends is ignored for this long.
const BAN_DURATION: Micros = SECOND;
/// A new link may come from a repaired process, so it shortens a ban to this. It does not end the
/// ban, because a faulty peer can reconnect at will.
const MIN_BAN_DURATION: Micros = 250 * MILLISECOND;
/// A replica that sends nothing for this long is stalled, and after the maximum it is down.
pub(crate) const MIN_STALL_DURATION: Micros = 40 * MILLISECOND;
const MAX_STALL_DURATION: Micros = SECOND;
const LOWEST_ROUND_TRIP_PERIOD: Micros = 5 * SECOND;
const MAX_ROUND_TRIP: Micros = 250 * MILLISECOND;
/// The rate of messages that cost a signature check or a response, outside the voting path.
const AUXILIARY_MESSAGES_PER_S: u64 = 200;
const REFUSALS_PER_S: u64 = 2_000;
/// A faulty peer can always draw what a catch-up does, so the budgets follow the roster. The burst
/// of 128 bytes per device lets one peer serve a snapshot and the batches after it.
const SUSTAINED_BYTES_PER_DEVICE_PER_S: u64 = 16;
const MIN_SUSTAINED_BYTES_PER_S: u64 = 1 << 20;
/// The peak rate is at most this multiple of the sustained one.
const PEAK_RATE_FACTOR: u64 = 6;
const SUSTAINED_BURST_DURATION: Micros = 8 * SECOND;

#[derive(Debug)]
pub(crate) struct Peer {
    /// `None` while the link is down.
    pub(crate) heard_at: Option<Micros>,
    /// When a heartbeat last showed that the peer hears this replica.
    echoed_at: Micros,
    pub(crate) is_voting: bool,
    pub(crate) suspected: ReplicaMask,
    pub(crate) final_view: u64,
    pub(crate) restart_nonce: Option<u64>,
    pub(crate) newest_vote: Option<Vote>,
    /// Forwarded certificates that are not verified yet.
    pub(crate) certificates: Vec<Certificate>,
    pub(crate) auxiliary_budget: TokenBucket,
    pub(crate) serving_budget: TokenBucket,
    /// Limits a peer that keeps requesting, which no catch-up needs.
    pub(crate) sustained_serving_budget: TokenBucket,
    pub(crate) refusal_budget: TokenBucket,
    pub(crate) round_trip: Micros,
    /// The start of the current period, and the lowest round trips of the previous and the current one.
    lowest_round_trips: (Option<Micros>, [Micros; 2]),
    pub(crate) violation_count: u64,
    /// The start and duration of the last ban.
    ban: (Micros, Micros),
    /// Its clock minus this replica's monotonic clock, from the least delayed start-up answer.
    clock_offset_ms: Option<i128>,
    /// From its last heartbeat.
    pub(crate) wall_clock: Option<WallClock>,
    /// The `sent_at` of the last heartbeat, and its arrival time.
    last_heartbeat: Option<(Micros, Micros)>,
}

impl Peer {
    pub(crate) fn is_banned(&self, now: Micros) -> bool {
        now < self.ban.0 + self.ban.1
    }

    pub(crate) fn ban(&mut self, now: Micros) {
        self.violation_count += 1;
        self.ban = (now, BAN_DURATION);
        self.heard_at = None;
        self.certificates.clear();
    }

    pub(crate) fn shorten_ban(&mut self) {
        self.ban.1 = self.ban.1.min(MIN_BAN_DURATION);
    }

    pub(crate) fn record_clock(&mut self, now: Micros, clock_ms: u64) {
        let offset_ms = i128::from(clock_ms) - i128::from(now / MILLISECOND);
        self.clock_offset_ms = self.clock_offset_ms.max(Some(offset_ms));
    }

    pub(crate) fn record_suspected(&mut self, suspected: ReplicaMask) {
        let is_valid = suspected.len() <= MAX_FAULTY_COUNT;
        self.suspected = if is_valid {
            suspected
        } else {
            ReplicaMask::default()
        };
    }

    pub(crate) fn record_heartbeat(&mut self, now: Micros, heartbeat: &Heartbeat) {
        self.record_suspected(heartbeat.suspected);
        self.is_voting = heartbeat.is_voting;
        self.final_view = heartbeat.final_view;
        self.wall_clock = Some(WallClock::new(now, heartbeat.wall_clock_ms));
        self.last_heartbeat = Some((heartbeat.sent_at, now));
        if heartbeat.is_voting {
            self.restart_nonce = None;
        }
        if let Some(sample) = now
            .checked_sub(heartbeat.echo)
            .filter(|_| heartbeat.echo != 0)
        {
            self.echoed_at = now;
            self.round_trip = (self.round_trip * 7 + sample.min(MAX_ROUND_TRIP)) / 8;
            self.record_lowest_round_trip(now, sample);
        }
    }

    fn record_lowest_round_trip(&mut self, now: Micros, sample: Micros) {
        let (started_at, [previous, current]) = &mut self.lowest_round_trips;
        match *started_at {
            None => (*started_at, *previous, *current) = (Some(now), sample, sample),
            Some(start) if now > start + LOWEST_ROUND_TRIP_PERIOD => {
                (*started_at, *previous, *current) = (Some(now), *current, sample);
            }
            Some(_) => *current = sample.min(*current),
        }
    }

    pub(crate) fn take_echo(&mut self, now: Micros) -> Micros {
        self.last_heartbeat
            .take()
            .map_or(0, |(sent_at, received_at)| {
                sent_at.saturating_add(now.saturating_sub(received_at))
            })
    }
}

#[derive(Debug)]
pub(crate) struct Peers {
    peers: [Peer; REPLICA_COUNT],
    /// All replicas but this one.
    pub(crate) all: ReplicaMask,
}

impl Peers {
    pub(crate) fn new(own: ReplicaId, settings: &Settings, roster: &DeviceRoster) -> Self {
        let sustained_rate = (u64::from(roster.device_count()) * SUSTAINED_BYTES_PER_DEVICE_PER_S)
            .max(MIN_SUSTAINED_BYTES_PER_S);
        let peak_rate = (PEAK_RATE_FACTOR * sustained_rate).min(settings.serving_bytes_per_s);
        Self {
            peers: std::array::from_fn(|_| Peer {
                heard_at: None,
                echoed_at: 0,
                is_voting: false,
                suspected: ReplicaMask::default(),
                final_view: 0,
                restart_nonce: None,
                newest_vote: None,
                certificates: Vec::new(),
                auxiliary_budget: TokenBucket::new(AUXILIARY_MESSAGES_PER_S, 100 * MILLISECOND),
                serving_budget: TokenBucket::new(peak_rate, 20 * MILLISECOND),
                sustained_serving_budget: TokenBucket::new(
                    sustained_rate,
                    SUSTAINED_BURST_DURATION,
                ),
                refusal_budget: TokenBucket::new(REFUSALS_PER_S, 100 * MILLISECOND),
                round_trip: 0,
                lowest_round_trips: (None, [0; 2]),
                violation_count: 0,
                ban: (0, 0),
                clock_offset_ms: None,
                wall_clock: None,
                last_heartbeat: None,
            }),
            all: ReplicaId::all().filter(|replica| *replica != own).collect(),
        }
    }

    /// The peers that were heard from within `silence_limit`.
    pub(crate) fn find_live(&self, now: Micros, silence_limit: Micros) -> ReplicaMask {
        (self.all.iter())
            .filter(|peer| {
                self[*peer]
                    .heard_at
                    .is_some_and(|time| now <= time + silence_limit)
            })
            .collect()
    }

    /// The peers that stopped echoing heartbeats over `silence_limit` before the third most recent
    /// echo. A stall of this replica stops all echoes, and so blames nobody.
    pub(crate) fn find_unreachable(&self, silence_limit: Micros) -> ReplicaMask {
        let reference = self.select_third_highest(|peer| peer.echoed_at);
        (self.all.iter())
            .filter(|peer| self[*peer].echoed_at + silence_limit < reference)
            .collect()
    }

    /// Returns whether any voting peer is stalled, or has a round trip of two such stalls.
    pub(crate) fn is_any_delayed(&self, now: Micros) -> bool {
        self.peers.iter().filter(|peer| peer.is_voting).any(|peer| {
            (peer.heard_at.map(|time| now.saturating_sub(time))).is_some_and(|silence| {
                silence < MAX_STALL_DURATION
                    && silence.max(peer.round_trip / 2) > MIN_STALL_DURATION
            })
        })
    }

    /// The fourth lowest of the peers' clock offsets. Neither 2 faulty peers and a slow clock can
    /// lower it, nor faulty peers raise it once 4 correct ones have answered.
    pub(crate) fn compute_clock_offset(&self) -> Option<i128> {
        let mut offsets: Vec<_> = (self.peers.iter())
            .filter_map(|peer| peer.clock_offset_ms)
            .collect();
        offsets.sort_unstable();
        offsets.get(MAX_FAULTY_COUNT + 1).copied()
    }

    /// The smoothed round trip, including the time that busy replicas take to read a message.
    pub(crate) fn compute_round_trip(&self) -> Micros {
        self.select_third_highest(|peer| peer.round_trip)
    }

    /// The lowest recent round trip, which load does not raise.
    pub(crate) fn compute_network_round_trip(&self) -> Micros {
        self.select_third_highest(|peer| peer.lowest_round_trips.1.into_iter().min().unwrap_or(0))
    }

    /// Faulty peers cannot raise the result above a correct one's value.
    fn select_third_highest(&self, get_value: impl Fn(&Peer) -> Micros) -> Micros {
        let mut values = self.peers.each_ref().map(get_value);
        *values.select_nth_unstable(AGREEMENT_QUORUM - 1).1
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
