//! One replica's ordering logic: it connects the parts of this crate.

mod input_sets;
mod liveness;
mod receiving;
mod recovery;
mod serving;
mod slow_disks;
mod voting;

use crate::agreement::Agreement;
use crate::chain::Chain;
use crate::checkpoints::Checkpoints;
use crate::clocks::{HeightAges, WallClock};
use crate::execution_tracker::ExecutionTracker;
use crate::fetcher::Fetcher;
use crate::message::Proposal;
use crate::outbox::Outbox;
use crate::pacemaker::Pacemaker;
use crate::peers::Peers;
use crate::pool::Pool;
use crate::proposals::ProposalBuffer;
use crate::results::ResultComparison;
use crate::set_collector::SetCollector;
use crate::stalls::StallDetector;
use crate::startup::Startup;
use crate::suspicion::Suspicion;
use crate::throttle::Throttle;
use crate::transfer::SnapshotTransfer;
use crate::votes::VoteKeeper;
use crate::{
    Action, Horizon, Limits, LogRecord, MILLISECOND, Micros, NodeStatus, PeerStatus, Phase,
    Settings, StartState,
};
use std::collections::VecDeque;
use std::sync::Arc;
use vumara_protocol::{BatchId, Identity, InputList, ReplicaId, ReplicaMask};

/// A busy replica collects its arrivals while it waits for the leader, not when the proposal is there.
const BUSY_POOL_INPUT_COUNT: usize = 4_096;
const BUSY_POLL_INTERVAL: Micros = 2 * MILLISECOND;

/// The timers of the current view.
#[derive(Debug, Default)]
struct Round {
    view: u64,
    /// Without backoff and the allowance for stalls. `None` until the input set is due.
    timeout_at: Option<Micros>,
    /// What `timeout_at` lacks of the base timeout.
    timeout_discount: Micros,
    /// The leader keeps it for links that come up during the view.
    own_proposal: Option<Arc<Proposal>>,
    resend_at: Micros,
    /// The proposal that this replica made or voted for.
    proposal: Option<BatchId>,
    /// Whether the previous view was notarized, so that the inputs it left out count as rejected.
    follows_notarization: bool,
}

/// An input set that was sent before the view preceding `view` had ended.
#[derive(Clone, Copy, Debug)]
struct EarlySet {
    view: u64,
    parent: BatchId,
    sent_at: Micros,
    input_count: usize,
}

/// The ordering state machine of one replica.
///
/// A driver calls the `handle_*` methods and [`Node::add_inputs`] for everything that is ready,
/// then [`Node::poll`], and performs the returned actions in order before it calls anything but
/// [`Node::record_sync`]. It polls again no later than [`Node::next_deadline`].
#[derive(Debug)]
pub struct Node {
    identity: Identity,
    settings: Settings,
    limits: Limits,
    outbox: Outbox,
    deadline: Micros,
    wall_clock: WallClock,
    height_ages: HeightAges,

    pool: Pool,
    collector: SetCollector,
    proposals: ProposalBuffer,
    agreement: Agreement,
    votes: VoteKeeper,
    round: Round,
    early_set: Option<EarlySet>,
    finalize_delay: slow_disks::FinalizeDelay,
    stalls: StallDetector,
    pacemaker: Pacemaker,
    throttle: Throttle,
    timeout_count: u64,
    /// When the last proposal arrived. All replicas pace the next view from it.
    proposed_at: Micros,
    finalized_at: Micros,
    /// Since when a certificate is missing, or when it was last requested.
    certificate_request_at: Option<Micros>,

    peers: Peers,
    suspicion: Suspicion,
    /// The peers that are not live, do not hear this replica, or do not vote.
    silent: ReplicaMask,
    suspected: ReplicaMask,
    has_unsent_suspects: bool,
    heartbeat_at: Micros,
    /// Peers whose link came up, and that are sent the current state in the next poll.
    new_links: ReplicaMask,

    chain: Chain,
    fetcher: Fetcher,
    /// Whether a response has just revealed older missing batches, which cannot be on their way.
    is_fetching_ancestors: bool,
    execution: ExecutionTracker,
    is_replying: bool,
    results: ResultComparison,
    unsent_results: VecDeque<(u64, u64)>,
    checkpoints: Checkpoints,
    checkpoint_request_at: Micros,
    stable_height: u64,
    transfer: Option<SnapshotTransfer>,
    transfer_count: u64,
    /// The height of a transferred snapshot that is not yet synced.
    unsaved_height: Option<u64>,

    horizon: Horizon,
    /// `None` once the replica votes.
    startup: Option<Startup>,
    restart_nonce: u64,
    started_at: Micros,
    start_request_at: Micros,
}

impl Node {
    /// Creates the node of a replica that starts at time `now`.
    pub fn new(identity: Identity, settings: Settings, start: StartState, now: Micros) -> Self {
        let cluster = &identity.cluster;
        let limits = Limits::new(&cluster.roster);
        let snapshot = start.snapshot.as_ref();
        let base = snapshot
            .map_or(cluster.genesis, |image| image.checkpoint)
            .batch;
        let bodies = start.records.iter().filter_map(|record| match record {
            LogRecord::Batch(batch) => Some(batch.clone()),
            _ => None,
        });
        let mut node = Self {
            settings,
            limits,
            outbox: Outbox::default(),
            deadline: now,
            wall_clock: WallClock::new(now, start.wall_clock_ms),
            height_ages: HeightAges::default(),
            pool: Pool::new(cluster.roster, limits),
            collector: SetCollector::default(),
            proposals: ProposalBuffer::default(),
            agreement: Agreement::new(base),
            votes: VoteKeeper::default(),
            round: Round::default(),
            early_set: None,
            finalize_delay: Default::default(),
            stalls: StallDetector::default(),
            pacemaker: Pacemaker::new(settings),
            throttle: Throttle::default(),
            timeout_count: 0,
            proposed_at: now,
            finalized_at: now,
            certificate_request_at: None,
            peers: Peers::new(identity.replica, &settings, &cluster.roster),
            suspicion: Suspicion::default(),
            silent: ReplicaMask::default(),
            suspected: ReplicaMask::default(),
            has_unsent_suspects: false,
            heartbeat_at: now,
            new_links: ReplicaMask::default(),
            chain: Chain::new(base, bodies),
            fetcher: Fetcher::default(),
            is_fetching_ancestors: false,
            execution: ExecutionTracker::default(),
            is_replying: false,
            results: ResultComparison::default(),
            unsent_results: VecDeque::new(),
            checkpoints: Checkpoints::default(),
            checkpoint_request_at: now,
            stable_height: 0,
            transfer: None,
            transfer_count: 0,
            unsaved_height: None,
            horizon: Horizon::default(),
            startup: Some(Startup::default()),
            restart_nonce: start.restart_nonce,
            started_at: now,
            start_request_at: now,
            identity,
        };
        node.replay_log(start.records);
        if let Some(image) = start.snapshot {
            node.restore_state(image.clone());
            node.announce_snapshot(image);
        }
        node
    }

    /// Records that the wall clock shows `wall_clock_ms` at `now`. A driver calls it several times
    /// a second. The wall clock only labels batches.
    pub fn set_wall_clock(&mut self, now: Micros, wall_clock_ms: u64) {
        self.wall_clock = WallClock::new(now, wall_clock_ms);
    }

    /// Pools `inputs`, which are authenticated and passed [`vumara_protocol::Input::validate`].
    pub fn add_inputs(&mut self, inputs: &InputList) {
        self.pool.add_inputs(inputs);
    }

    /// Does all the work that is possible at `now`, and returns the actions to perform in order.
    #[must_use]
    pub fn poll(&mut self, now: Micros) -> Vec<Action> {
        self.deadline = Micros::MAX;
        (self.height_ages).record_final_height(now, self.agreement.finalized().height);
        let round_trip = self.peers.compute_round_trip();
        (self.pacemaker).record_conditions(now, round_trip, self.peers.is_any_delayed(now));
        let live = self.find_live_peers(now);
        let has_new_suspects = self.update_suspects(now, live);
        self.adopt_certified_checkpoint();
        self.update_throttle(now, live);
        loop {
            self.collect_certificates(now);
            self.rebuild_certified_bodies(now);
            self.commit_batches();
            self.advance_startup(now);
            // A vote of this replica may complete a certificate.
            if !self.cast_next_vote(now, live) {
                break;
            }
        }
        self.advance_checkpoints(now);
        self.advance_transfer(now, live);
        self.dispatch_batches(now);
        self.fetch_batches(now, live);
        self.fetch_certificates(now, live);
        self.resend_state(now);
        self.send_heartbeats(now, has_new_suspects);
        if self.pool.len() >= BUSY_POOL_INPUT_COUNT {
            self.wake_at(now + BUSY_POLL_INTERVAL);
        }
        self.outbox.take_actions()
    }

    /// The latest time for the next call of [`Node::poll`].
    pub fn next_deadline(&self) -> Micros {
        self.deadline
    }

    /// The round trip of the network to the third most distant peer, whatever the load.
    pub fn compute_network_round_trip(&self) -> Micros {
        self.peers.compute_network_round_trip()
    }

    /// Describes the ordering state at `now`.
    pub fn get_status(&self, now: Micros) -> NodeStatus {
        let live = self.find_live_peers(now);
        let finalized = self.agreement.finalized();
        let get_clock_offset_ms = |replica: ReplicaId| {
            let clock = self.peers[replica]
                .wall_clock
                .filter(|_| live.contains(replica));
            clock.map_or(0, |clock| clock.compute_lead_ms(self.wall_clock))
        };
        let mut clock_offsets_ms: Vec<_> =
            live.iter().map(get_clock_offset_ms).chain([0]).collect();
        clock_offsets_ms.sort_unstable();
        let describe_peer = |replica: ReplicaId| PeerStatus {
            replica,
            is_live: live.contains(replica) || replica == self.identity.replica,
            is_suspected: self.suspected.contains(replica),
            is_skipped: self.is_skipped(replica, live),
            round_trip_us: self.peers[replica].round_trip,
            clock_offset_ms: get_clock_offset_ms(replica),
            outvoted_count: self.results.outvoted_counts[replica.index()],
            violation_count: self.peers[replica].violation_count,
            equivocation: self.suspicion.get_conviction(replica),
        };
        NodeStatus {
            phase: match self.startup {
                None => Phase::Voting,
                Some(_) if self.horizon.is_history_lost => Phase::HistoryLost,
                Some(_) => Phase::Starting,
            },
            view: self.agreement.view(),
            final_height: finalized.height,
            final_time_ms: finalized.time_ms,
            final_age_ms: now.saturating_sub(self.finalized_at) / MILLISECOND,
            clock_offset_ms: -clock_offsets_ms[clock_offsets_ms.len() / 2],
            executed_height: self.execution.executed.height,
            stable_height: self.stable_height,
            is_transferring: self.transfer.is_some(),
            transfer_count: self.transfer_count,
            timeout_us: self.pacemaker.compute_base_timeout()
                - (self.pacemaker).compute_discount(self.compute_network_round_trip(), 0),
            timeout_count: self.timeout_count,
            pending_input_count: self.pool.len() as u64,
            execution_alarm: (self.execution.alarm.as_ref()).map(|alarm| alarm.reason.clone()),
            execution_alarm_count: self.execution.alarm_count,
            peers: ReplicaId::all().map(describe_peer).collect(),
        }
    }

    fn wake_at(&mut self, time: Micros) {
        self.deadline = self.deadline.min(time);
    }

    /// Returns whether `time` has come, and otherwise schedules a poll for it.
    fn is_due(&mut self, now: Micros, time: Micros) -> bool {
        if now < time {
            self.wake_at(time);
        }
        now >= time
    }

    /// Ignores `peer` for a while, because it sent something that no correct replica sends.
    fn ban_peer(&mut self, now: Micros, peer: ReplicaId, cause: &dyn std::fmt::Display) {
        tracing::warn!(%peer, %cause, "ignoring a peer that broke the protocol");
        self.peers[peer].ban(now);
    }
}
