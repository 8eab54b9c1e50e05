//! One replica's ordering logic: it connects the components of this crate.

mod applying;
#[cfg(test)]
mod confirmation_tests;
mod counting;
mod listing;
#[cfg(test)]
mod old_disk_tests;
#[cfg(test)]
mod peer_influence_tests;
mod receiving;
mod relisting;
mod repairing;
mod reporting;
#[cfg(test)]
mod serving_tests;
#[cfg(test)]
mod signature_budget_tests;
#[cfg(test)]
mod statement_work_tests;
mod ticking;
#[cfg(test)]
mod upgrade_tests;
mod upgrading;
#[cfg(test)]
mod vote_lifetime_tests;

pub use upgrading::{UpgradeExport, UpgradeStart};

use crate::adoption::Adoption;
use crate::clocks::{HeightAges, WallClock};
use crate::confirmation::Confirmations;
use crate::elapsed_clock::ElapsedClock;
use crate::finality::FinalityVotes;
use crate::first_batch_budget::FirstBatchBudget;
use crate::inclusion_window::InclusionWindow;
use crate::ledger::{Ledger, is_period_end};
use crate::lister::Lister;
use crate::live_votes::{Challenges, LiveVotes, VoteId};
use crate::log_size::LogSize;
use crate::message::{Request, Response};
use crate::outbox::Outbox;
use crate::pace::Pace;
use crate::participation::Participation;
use crate::peers::Peers;
use crate::pipeline::BatchPipeline;
use crate::relay::RelayBudgets;
use crate::repair_window::RepairWindow;
use crate::sync_meter::SyncMeter;
use crate::tick_clock::TickClock;
use crate::tick_table::TickTable;
use crate::timing::{FIRST_TICK, PERIOD_TICKS, TICKS_IN_FLIGHT, WINDOW_TICKS};
use crate::{
    Action, ExecutionEvent, HorizonRecord, Limits, LogRecord, Micros, Settings, StartState,
};
use std::collections::BTreeSet;
use std::sync::Arc;
use upgrading::Upgrades;
use vumara_protocol::{
    BatchId, Certificate, Identity, InputList, LinkSignature, REPLICA_COUNT, ReplicaMask,
    SnapshotImage, Statement,
};

/// How far the replica has come with each of its recurring tasks.
#[derive(Debug, Default)]
struct Cursors {
    /// The highest tick that the clock has started.
    started_tick: u64,
    /// The highest tick whose set this replica has sent or left out.
    listed_tick: u64,
    /// The newest committed batch that ends a period, until this replica votes on it.
    unsigned_batch: Option<BatchId>,
    /// Execution answers once it has reached this height, which was the newest at admission.
    min_reply_height: Option<u64>,
    created_at: Micros,
    /// A skip does not count, since one peer can cause it with an old certificate.
    applied_at: Micros,
    /// Whether the last applied tick counted under 5 sets, which need not match any input.
    is_applied_tick_short: bool,
    /// The highest tick that was started early, because a needed replica abstains from it.
    skipped_tick: u64,
    /// The highest tick from which a needed replica abstains.
    abstained_tick: u64,
    /// The same for a needed replica that has just returned.
    degraded_tick: u64,
    /// The voters at the last poll, including this replica.
    voters: ReplicaMask,
    heartbeat_sent_at: Option<Micros>,
    /// The highest tick whose own set was requeued in an outage.
    requeued_tick: u64,
    /// The last tick of the newest period whose last sets were requeued.
    requeued_period_end: u64,
    repaired_at: Micros,
    /// When a replica last became a voter.
    returned_at: Micros,
    /// The replicas that have done so since the unreserved ticks ran out.
    returned_peers: ReplicaMask,
    /// The last two readings of the tick that a correct peer has applied, with their times.
    peers_ticks: [(Micros, u64); 2],
    /// By peer, when its next proof of a checkpoint may be verified.
    checkpoint_proof_at: [Micros; REPLICA_COUNT],
    /// The highest hop bound that a timer of a tick may be based on.
    timer_hop_bound: Micros,
    repair_count: usize,
    /// By peer, how many of its repair messages were answered.
    served_repair_counts: [usize; REPLICA_COUNT],
    split_tick_count: u64,
}

/// The ordering state machine of one replica.
///
/// A driver calls the `handle_*` methods and [`Node::add_inputs`] for everything that is ready,
/// then [`Node::poll`], and performs the returned actions in order. It polls again no later than
/// [`Node::next_deadline`].
#[derive(Debug)]
pub struct Node {
    identity: Identity,
    /// Below this tick, the replica had another key.
    first_key_tick: u64,
    limits: Limits,
    /// The setting that this replica's sets state.
    checkpoint_interval_ms: u16,
    outbox: Outbox,
    syncs: SyncMeter,
    peers: Peers,
    clock: TickClock,
    pace: Pace,
    inclusions: InclusionWindow,
    adoption: Adoption,
    wall_clock: WallClock,
    height_ages: HeightAges,
    elapsed_clock: ElapsedClock,
    /// See [`ExecutionEvent::LinkSigned`].
    link_signature: Option<Arc<LinkSignature>>,
    /// See [`ExecutionEvent::RevocationsPending`].
    pending_revocations: Vec<u16>,
    lister: Lister,
    ticks: TickTable,
    participation: Participation,
    ledger: Ledger,
    ledger_jobs: counting::LedgerJobs,
    finality: FinalityVotes,
    /// The votes on batches within a period. Their certificates serve only observers.
    interim_finality: FinalityVotes,
    challenges: Challenges,
    confirmations: Confirmations,
    /// By peer, the votes that its last heartbeat repeated.
    live_votes: LiveVotes<Vec<VoteId>>,
    /// By peer, the last tick that it states to have applied.
    applied_ticks: LiveVotes<u64>,
    /// By peer, the tick through which it states that the epoch has no batch.
    empty_ticks: LiveVotes<u64>,
    pipeline: BatchPipeline,
    relay: RelayBudgets,
    repair_windows: [RepairWindow; REPLICA_COUNT],
    /// See [`crate::message::InputSet::predecessor`].
    predecessor: Option<Certificate>,
    first_batch_budget: FirstBatchBudget,
    upgrades: Upgrades,
    cursors: Cursors,
}

fn find_horizon_record(records: &[LogRecord]) -> HorizonRecord {
    let horizon_record = records.iter().rev().find_map(|record| match record {
        LogRecord::Horizon(horizon_record) => Some(*horizon_record),
        LogRecord::Version1Horizon(_, is_history_lost) => Some(HorizonRecord {
            is_history_lost: *is_history_lost,
            ..HorizonRecord::default()
        }),
        _ => None,
    });
    horizon_record.unwrap_or_default()
}

impl Node {
    /// Creates the node of a replica that starts at time `now`.
    pub fn new(identity: Identity, settings: Settings, mut start: StartState, now: Micros) -> Self {
        let (own, roster) = (identity.replica, identity.cluster.roster);
        let limits = Limits::new(&roster);
        let mut outbox = Outbox::new(own);
        outbox.log_size = LogSize::measure_records(&start.records);
        let mut horizon_record = find_horizon_record(&start.records);
        if let Some(last_batch) = start.upgrade.last_batch {
            horizon_record.base = horizon_record.base.max(last_batch);
            let is_outdated = |image: &SnapshotImage| image.checkpoint.batch.tick < last_batch.tick;
            start.snapshot.take_if(|image| is_outdated(image));
            start.older_snapshots.retain(|image| !is_outdated(image));
        }
        let statements = start.records.iter().flat_map(|record| match record {
            LogRecord::Statements(statements) => &statements[..],
            _ => &[],
        });
        let mut peers = Peers::new(own, &settings, &roster);
        let mut own_statements = Vec::new();
        for statement in statements {
            if statement.signer != own {
                peers[statement.signer].record_statement(statement);
            } else {
                own_statements.push(statement.clone());
            }
        }
        // The nonce becomes public, so the secret seed is derived from a signature of it.
        let seed_signature = identity
            .signer
            .sign_message(&start.restart_nonce.to_le_bytes());
        let seed = u64::from_le_bytes(seed_signature.0.as_chunks().0[4]);
        let mut node = Self {
            first_key_tick: *identity.find_key_ticks().start(),
            limits,
            checkpoint_interval_ms: u16::try_from(settings.checkpoint_interval_ms)
                .unwrap_or(u16::MAX),
            syncs: SyncMeter::default(),
            peers,
            clock: TickClock::new(settings, now),
            pace: Pace::new(settings, now),
            adoption: Adoption::default(),
            inclusions: InclusionWindow::default(),
            wall_clock: WallClock::new(now, start.wall_clock_ms),
            height_ages: HeightAges::new(now),
            elapsed_clock: ElapsedClock::new(own, start.restart_nonce),
            link_signature: None,
            pending_revocations: Vec::new(),
            lister: Lister::new(own, roster, &settings),
            ticks: TickTable::new(own),
            participation: Participation::new(horizon_record, start.restart_nonce, own_statements),
            ledger_jobs: Default::default(),
            ledger: Ledger::new(horizon_record.base, seed, start.has_version_1_genesis),
            finality: FinalityVotes::default(),
            interim_finality: FinalityVotes::default(),
            challenges: Challenges::new(seed),
            confirmations: Confirmations::default(),
            live_votes: LiveVotes::default(),
            applied_ticks: LiveVotes::default(),
            empty_ticks: LiveVotes::default(),
            pipeline: BatchPipeline::new(
                identity.clone(),
                &settings,
                start.older_snapshots,
                start.snapshot,
                &mut outbox,
            ),
            relay: RelayBudgets::new(),
            repair_windows: std::array::repeat(RepairWindow::new(&roster)),
            predecessor: None,
            first_batch_budget: FirstBatchBudget::new(horizon_record.horizon_tick),
            upgrades: Upgrades::new(start.upgrade),
            cursors: Cursors {
                created_at: now,
                applied_at: now,
                ..Cursors::default()
            },
            outbox,
            identity,
        };
        node.restore_records(start.records);
        node
    }

    /// Reads the log newest first, so that batches below the snapshot also stay consecutive.
    fn restore_records(&mut self, records: Vec<LogRecord>) {
        let base = self.participation.get_base();
        let (chain, mut certified) = (&mut self.pipeline.chain, base);
        for record in &records {
            self.ticks.restore_record(base.tick, record);
            if let LogRecord::Version1Batch(batch) = record {
                chain.add_candidate(batch.clone());
            } else if let LogRecord::CheckpointVotes(votes) = record {
                self.pipeline.checkpoints.stable_votes.clone_from(votes);
            }
        }
        let mut applied_ticks = BTreeSet::new();
        for record in records.into_iter().rev() {
            match record {
                LogRecord::AppliedTick(tick) => drop(applied_ticks.insert(tick)),
                LogRecord::Batch(batch) => drop(chain.add_batch(batch)),
                LogRecord::Certificate(certificate) => {
                    let tick = certificate.statement.tick();
                    let is_highest =
                        (self.predecessor.as_ref()).is_none_or(|held| held.statement.tick() < tick);
                    if tick < FIRST_TICK
                        && is_highest
                        && !matches!(certificate.statement, Statement::Nullify(_))
                    {
                        self.predecessor = Some(certificate.clone());
                    }
                    if let Statement::Finalize(batch) = certificate.statement {
                        chain.add_certificate(batch, certificate);
                        if is_period_end(batch.tick) {
                            certified = certified.max(batch);
                        }
                    }
                }
                _ => {}
            }
        }
        chain.mark_final(base);
        // Devices resend the inputs of the last ticks, whose answers were lost.
        self.pipeline.unpooled_tick = chain.get_highest().tick.saturating_sub(TICKS_IN_FLIGHT);
        // The base is logged only with the next horizon, and a held certificate is not taken again.
        self.raise_base(certified);
        // A horizon is logged after the decisions of the ticks that are a window below it.
        let applied_tick = (self.participation.get_durable_horizon()).saturating_sub(WINDOW_TICKS);
        // Before the first batch, a replica can skip a part of a period.
        let is_applied = |number: u64| {
            let mut later_ticks =
                applied_ticks.range(number..=number.next_multiple_of(PERIOD_TICKS));
            number <= applied_tick || (base.tick >= FIRST_TICK && later_ticks.next().is_some())
        };
        let logged_ticks = (self.ledger.get_applied_tick() + 1..)
            .take_while(|number| is_applied(*number) && self.ticks.is_decided(*number));
        self.confirmations.logged_tick = logged_ticks.last().unwrap_or(0);
    }

    /// Pools `inputs`, which are authenticated and passed [`vumara_protocol::Input::validate`].
    pub fn add_inputs(&mut self, inputs: &InputList) {
        (self.lister.pool).add_inputs(inputs, self.ledger.get_applied_tick());
    }

    /// Reports that everything before the [`Action::Persist`] with `sequence` is durable.
    pub fn handle_persisted(&mut self, sequence: u64) {
        self.outbox.record_persisted(sequence);
    }

    /// Handles a report from execution or from the snapshot writer.
    pub fn handle_execution_event(&mut self, now: Micros, event: ExecutionEvent) {
        match event {
            ExecutionEvent::Relay(peer, message) => {
                (self.relay).send_message(now, peer, message, &mut self.outbox)
            }
            ExecutionEvent::LinkSigned(signature) => self.link_signature = signature,
            ExecutionEvent::RevocationsPending(observers) => self.pending_revocations = observers,
            ExecutionEvent::UpgradeScheduled(upgrade) => self.upgrades.schedule_upgrade(upgrade),
            event => {
                let is_snapshot = matches!(event, ExecutionEvent::SnapshotSynced(_));
                (self.pipeline).handle_execution_event(now, event, &mut self.outbox);
                if is_snapshot {
                    self.pipeline.checkpoints.count_votes(now, &self.live_votes);
                }
            }
        }
    }

    /// Records a reading of the wall clock, in Unix time. It only labels batches.
    pub fn set_wall_clock(&mut self, now: Micros, wall_clock_ms: u64) {
        self.wall_clock = WallClock::new(now, wall_clock_ms);
    }

    /// Returns the reading that a set which is created at `now` states in [`vumara_protocol::OwnerClocks`].
    pub fn read_elapsed_clock_ms(&self, now: Micros) -> u64 {
        self.elapsed_clock.read_ms(now)
    }

    /// Reports that the machine was suspended for `duration`, which `now` has not counted. Call it
    /// before the first poll after inputs that may have arrived since.
    pub fn add_suspension(&mut self, now: Micros, duration: Micros) {
        self.elapsed_clock.add_suspension(now, duration);
    }

    /// Reports that the driver's last round took `duration`, from its wake-up to its next wait, and
    /// that the replica may use `core_count` cores. Without such reports, ticks count as costly.
    pub fn record_busy_time(&mut self, duration: Micros, core_count: usize) {
        self.pace.record_busy_time(duration, core_count);
    }

    /// Does all the work that is possible at `now`, and returns the actions to perform in order.
    #[must_use]
    pub fn poll(&mut self, now: Micros) -> Vec<Action> {
        (self.clock.starvation).record_poll(now, self.outbox.get_deadline());
        self.outbox.clear_timers();
        // `now` may precede the arrival of this poll's messages, but not of the last one's.
        (self.height_ages)
            .record_final_height(now, self.ledger.get_tip().map_or(0, |tip| tip.height));
        let live = self.peers.list_live(now);
        self.release_persisted(now);
        self.advance_clock(now, &live);
        self.send_sets(now);
        self.advance_ticks(now, &live);
        self.apply_ticks(now);
        self.open_ticks(now);
        self.lister.pool.record_arrival_time(now);
        self.advance_pipeline(now, &live);
        self.discard_outdated_proofs();
        self.advance_startup(now);
        self.repair_ticks(now, &live);
        self.extend_horizon_record(now);
        self.advance_upgrade(now);
        self.measure_sync(now);
        self.outbox.wake_at(self.ticks.get_deadline());
        self.outbox.take_actions()
    }

    /// The latest time for the next call of [`Node::poll`]. It may be in the past.
    pub fn next_deadline(&self) -> Micros {
        self.outbox.get_deadline()
    }

    /// Returns whether this replica may not vote in the next tick, because its disk was lost or old.
    pub fn lacks_vote_history(&self) -> bool {
        (self.participation).lacks_vote_history(self.ledger.get_applied_tick())
    }

    /// Answers `request`, without any rate limit. A driver uses it for observers, which store
    /// checkpoint votes as proofs, and so get only those that verify at the checkpoint's tick.
    pub fn serve_request(&self, request: &Request) -> Response {
        match request {
            Request::Checkpoints => Response::Checkpoints(self.pipeline.list_verifiable_votes()),
            _ => self.pipeline.serve_request(request),
        }
    }
}
