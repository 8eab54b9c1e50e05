//! What a replica reports about its ordering state.

use serde::{Deserialize, Serialize};
use vumara_protocol::{EquivocationProof, ReplicaId};

/// How far a replica has come since it started.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// It has not passed the start-up rule yet.
    Starting,
    /// It is starting without its vote history, so 5 other replicas must decide a tick for it.
    HistoryLost,
    /// It votes.
    Voting,
}

/// One replica, as another sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerStatus {
    /// The replica.
    pub replica: ReplicaId,
    /// Whether it was heard from recently.
    pub is_live: bool,
    /// Whether it has applied a tick whose keys the reporting replica may not know.
    #[serde(skip)]
    pub may_have_new_keys: bool,
    /// The median of the recent round trip times.
    pub round_trip_us: u64,
    /// Its wall clock minus the reporting replica's, less the one-way delay. Zero unless it is live.
    pub clock_offset_ms: i64,
    /// The applied ticks that excluded its set.
    pub excluded_set_count: u64,
    /// The batches for which its answers differed from those of 3 other replicas.
    pub outvoted_count: u64,
    /// Its messages that no correct replica sends.
    pub violation_count: u64,
    /// Proof that it is faulty.
    pub equivocation: Option<EquivocationProof>,
}

/// A replica's ordering state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// See [`Phase`].
    pub phase: Phase,
    /// The last applied tick.
    pub tick: u64,
    /// The last tick of this release, once an upgrade is confirmed.
    #[serde(default)]
    pub upgrade_tick: Option<u64>,
    /// The last applied tick that included this replica's set, or 0.
    #[serde(default)]
    pub included_tick: u64,
    /// Whether this replica and 4 peers have applied the last tick of its replaced key. The process
    /// must then yield to the new key, without which no later tick may have a quorum.
    #[serde(skip)]
    pub is_key_expired: bool,
    /// The highest height known to be final.
    pub final_height: u64,
    /// The time of that batch.
    pub final_time_ms: u64,
    /// The time since a tick was last applied, or since the start.
    pub final_age_ms: u64,
    /// The height of the executed state.
    pub executed_height: u64,
    /// The height of the newest checkpoint that 5 replicas, including this one, have synced.
    pub stable_height: u64,
    /// The height of the newest snapshot on this replica's disk.
    #[serde(skip)]
    pub snapshot_height: u64,
    /// Whether a snapshot is being fetched.
    pub is_transferring: bool,
    /// The snapshots restored from peers since the start.
    pub transfer_count: u64,
    /// The current time between two ticks.
    pub tick_interval_us: u64,
    /// The measured hop bound δ.
    pub hop_bound_us: u64,
    /// The longest hop Δ, from [`crate::Settings::max_hop_ms`].
    pub max_hop_us: u64,
    /// How long a tick waits for correct sets, if that is over 3Δ. It grows only while hops exceed Δ.
    pub extended_timeout_us: u64,
    /// The ticks since the start that needed a third ballot, because messages were not timely.
    pub split_tick_count: u64,
    /// The inputs that wait to be listed.
    pub pending_input_count: u64,
    /// Whether inputs have been waiting to be listed for the whole of the last second.
    pub is_overloaded: bool,
    /// The reports that a newer one replaced while the replica was overloaded.
    pub shed_input_count: u64,
    /// This replica's wall clock minus the median of the live replicas' wall clocks.
    pub clock_offset_ms: i64,
    /// Why the replica signs no answers until it has restored its state from peers.
    pub execution_alarm: Option<String>,
    /// How often `execution_alarm` was raised since the start.
    pub execution_alarm_count: u64,
    /// All 7 replicas by index, including the reporting one.
    pub peers: Vec<PeerStatus>,
}
