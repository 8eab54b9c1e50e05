//! The execution thread's logic: commands from ordering in, events and answers out.

mod batch_job;
mod failed_opens;
mod notifier;
mod pacer;
mod reconfiguration;
mod relay;
mod replies;
mod revocations;
mod routes;

pub use batch_job::{BatchJob, FinishedJob};
pub use pacer::NOTIFICATION_INTERVAL_US;
pub use reconfiguration::find_retirement_tick;
pub use relay::VOTE_LIFETIME_US;
pub use replies::RESIGN_INTERVAL_US;
pub use routes::MAX_ROUTES_PER_DEVICE;

use crate::state::get_roster;
use crate::state::session::Session;
use crate::state::table::DeviceTable;
use crate::{
    Arrival, CheckpointJob, ExecutedBatch, ForkDetector, Implementation, Outbox, StateMachine,
};
use failed_opens::FailedOpens;
use notifier::Notifier;
use relay::{Requester, Responder};
use replies::Replies;
use revocations::Revocations;
use routes::Routes;
use std::collections::BTreeSet;
use std::sync::Arc;
use vumara_authority::Configuration;
use vumara_change::Chain;
use vumara_consensus::{ExecutionCommand, ExecutionEvent, FlowStatus, Micros};
use vumara_protocol::{Answer, DeviceId, Identity, InputKind, SnapshotImage};

/// Work for the driver, which drains every field.
#[derive(Debug, Default)]
pub struct Output {
    /// For ordering.
    pub events: Vec<ExecutionEvent>,
    /// For the snapshot thread, which saves each image and reports
    /// [`ExecutionEvent::SnapshotSynced`].
    pub checkpoint_jobs: Vec<CheckpointJob>,
    /// For the device threads, by thread index.
    pub outboxes: Vec<Outbox>,
    /// A longer chain. Ordering must have its keys before it gets `events`.
    pub chain: Option<Chain>,
    /// Set for good once another key has replaced this replica's. The executor then answers nothing.
    pub is_key_retired: bool,
    /// The observers to refuse from now on. Serve none before the first list, which follows catching up.
    pub revoked_observers: Option<BTreeSet<u16>>,
}

/// Totals since the executor was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ExecutorStatistics {
    /// Executed batches.
    pub batch_count: u64,
    /// The inputs in those batches.
    pub input_count: u64,
    /// Those of them that were duplicates, or of another session or key generation.
    pub ignored_input_count: u64,
    /// Inputs that were answered from the stored last answer.
    pub stored_answer_count: u64,
    /// Inputs that were answered with the result of peers.
    pub relayed_answer_count: u64,
    /// Signed Merkle roots.
    pub signature_count: u64,
    /// Notifications that waited, because their device had been notified too often.
    pub deferred_notification_count: u64,
    /// Panics, vetoes and invalid snapshots.
    pub failure_count: u64,
}

/// Executes final batches, and answers the connections on which their inputs arrived.
pub struct Executor {
    configuration: Configuration,
    implementation: Implementation,
    table: Arc<DeviceTable>,
    /// Absent before the first restore, after a failure, and while `is_executing`.
    state: Option<StateMachine>,
    /// Whether a [`BatchJob`] has the state.
    is_executing: bool,
    /// The devices whose inputs arrived during the job, and may have a stored answer.
    unchecked_devices: BTreeSet<DeviceId>,
    /// See [`Self::finish_batch_without_answers`].
    unanswered_batch: Option<ExecutedBatch>,
    is_reply_enabled: bool,
    /// Whether batches were skipped, or executed without answers, since trains were last notified.
    has_missed_notifications: bool,
    routes: Routes,
    failed_opens: FailedOpens,
    fork_detector: ForkDetector,
    replies: Replies,
    notifier: Notifier,
    requester: Requester,
    responder: Responder,
    output: Output,
    statistics: ExecutorStatistics,
    /// The longest chain that any state has had.
    chain: Chain,
    /// How many controllers the device threads know.
    controller_count: usize,
    retirement_tick: Option<u64>,
    /// The last tick before the newest upgrade. A checkpoint follows its batch.
    upgrade_tick: Option<u64>,
    /// The answer of the last [`ExecutionEvent::LinkSigned`].
    link_answer: Option<Answer>,
    revocations: Revocations,
}

impl Executor {
    /// Creates an executor without state. The cluster of `identity` and `configuration` are the
    /// initial ones. Panics if their device counts differ.
    pub fn new(
        identity: Identity,
        configuration: Configuration,
        implementation: Implementation,
        device_thread_count: usize,
    ) -> Self {
        let roster = get_roster(&configuration);
        assert_eq!(roster, identity.cluster.roster, "the rosters must be equal");
        let table = DeviceTable::new(roster.device_count());
        let mut output = Output::default();
        (output.outboxes).resize_with(device_thread_count, Outbox::default);
        Self {
            configuration,
            implementation,
            routes: Routes::new(table.clone()),
            failed_opens: FailedOpens::default(),
            fork_detector: ForkDetector::default(),
            table,
            state: None,
            is_executing: false,
            unchecked_devices: BTreeSet::new(),
            unanswered_batch: None,
            is_reply_enabled: false,
            has_missed_notifications: false,
            chain: Chain::new(identity.cluster.clone()),
            controller_count: 0,
            retirement_tick: None,
            upgrade_tick: None,
            link_answer: None,
            revocations: Revocations::default(),
            replies: Replies::new(identity),
            notifier: Notifier::default(),
            requester: Requester::default(),
            responder: Responder::default(),
            output,
            statistics: ExecutorStatistics::default(),
        }
    }

    /// Refuses `observers`, and proposes that the cluster does.
    #[must_use]
    pub fn with_revoked_observers(mut self, observers: BTreeSet<u16>) -> Self {
        self.revocations.configured = observers;
        self
    }

    /// Passes each batch to `detector`.
    pub fn with_fork_detector(mut self, detector: ForkDetector) -> Self {
        self.fork_detector = detector;
        self
    }

    /// Drains `arrivals`, which come from this replica's [`crate::DeviceEndpoint`]s. An input that
    /// was already executed is answered from the state. Call this before each command, so that few
    /// answers need a second signature.
    pub fn add_arrivals(&mut self, arrivals: &mut Vec<Arrival>) {
        self.check_failure();
        // An endpoint can know an added device before the state does. The device resends.
        arrivals.retain(|arrival| arrival.header.device.0 < self.table.device_count());
        let state = self.state.as_ref().filter(|_| self.is_reply_enabled);
        for arrival in (self.table).iter_prefetched(arrivals.iter(), |item| item.header.device) {
            if let Some(result) = self.failed_opens.find_result(&arrival.header)
                && self.is_replying()
            {
                (self.replies).send_result(result, arrival.connection, &mut self.output.outboxes);
                // A resend also reaches the relay: if this replica lags, its peers have a later result.
                if !self.routes.add_route(arrival) {
                    continue;
                }
            }
            let Some(state) = state else {
                let is_resent = self.routes.add_route(arrival);
                if self.is_executing && self.is_reply_enabled {
                    // The job may be writing the session. It then holds no input that needs a stored
                    // answer, since the job's own inputs are answered on their routes.
                    let session = self.table.load_session(arrival.header.device);
                    if arrival.header.kind == InputKind::Open
                        || session.is_last_input(&arrival.header)
                    {
                        self.unchecked_devices.insert(arrival.header.device);
                    }
                    self.requester.record_arrival(arrival, is_resent);
                }
                continue;
            };
            let session = self.table.load_session(arrival.header.device);
            if session.is_last_input(&arrival.header) {
                self.routes.add_answered_route(arrival);
                let outboxes = &mut self.output.outboxes;
                (self.replies).answer_from_state(state, &session, arrival.connection, outboxes);
            } else if !session.is_superseded(&arrival.header) {
                let is_resent = self.routes.add_route(arrival);
                self.requester.record_arrival(arrival, is_resent);
                send_session_hint(&session, arrival, &mut self.output.outboxes);
            }
        }
        arrivals.clear();
    }

    /// Follows ordering's backlog, during which the least important notifications are dropped.
    /// Call it before a batch begins.
    pub fn set_flow_status(&mut self, status: FlowStatus) {
        if let Some(state) = &mut self.state {
            state.call_watcher(|watcher| watcher.watches.has_backlog = status.has_backlog);
        }
    }

    /// Performs `command`. Its results are in the next [`Self::poll`].
    pub fn handle_command(&mut self, command: ExecutionCommand) {
        self.answer_executed_batch();
        self.check_failure();
        match command {
            ExecutionCommand::Restore(image) => self.restore_state(&image),
            ExecutionCommand::Execute {
                batch,
                is_checkpoint,
            } => {
                if let Some(job) = self.begin_batch(batch, is_checkpoint) {
                    self.finish_batch(job.run());
                }
            }
            ExecutionCommand::SetReplying(is_enabled) => {
                let is_enabled = is_enabled && !self.output.is_key_retired;
                let was_enabled = std::mem::replace(&mut self.is_reply_enabled, is_enabled);
                if is_enabled != was_enabled {
                    self.replies.discard_resends();
                    self.answer_waiting_routes();
                }
            }
        }
    }

    /// Adds the stored answers and notifications that are due, and returns everything not yet drained.
    pub fn poll(&mut self, now: Micros) -> &mut Output {
        self.answer_executed_batch();
        self.check_failure();
        self.poll_relay(now);
        self.replies.sign_resends(now, &mut self.output.outboxes);
        if let Some(state) = &mut self.state {
            if self.is_reply_enabled && std::mem::take(&mut self.has_missed_notifications) {
                state.call_watcher(|watcher| watcher.outdate_all_trains());
            }
            self.notifier.select_notifications(now, state);
            let replicated = state.revoked_observers();
            (self.revocations).follow_state(replicated, self.is_reply_enabled, &mut self.output);
        }
        let outboxes = self.is_replying().then_some(&mut self.output.outboxes[..]);
        self.notifier.send_notifications(&self.routes, outboxes);
        &mut self.output
    }

    /// The time by which [`Self::poll`] must be called again. It may be in the past.
    pub fn next_deadline(&self) -> Option<Micros> {
        let notifier_deadline = self.state.as_ref().and(self.notifier.next_deadline());
        let deadlines = [self.replies.next_deadline(), notifier_deadline];
        deadlines.into_iter().flatten().min()
    }

    /// Returns whether answers are enabled, and the state is restored and has not failed.
    pub fn is_replying(&self) -> bool {
        self.is_reply_enabled && (self.state.is_some() || self.is_executing)
    }

    /// The replicated state. `None` before the first restore, and after a failure.
    pub fn state(&self) -> Option<&StateMachine> {
        self.state.as_ref()
    }

    /// The totals so far.
    pub fn statistics(&self) -> ExecutorStatistics {
        ExecutorStatistics {
            stored_answer_count: self.replies.stored_answer_count,
            signature_count: self.replies.signature_count,
            deferred_notification_count: self.notifier.deferred_count,
            ..self.statistics
        }
    }

    fn restore_state(&mut self, image: &SnapshotImage) {
        let height = self.state.take().map_or(0, |it| it.last_batch().height);
        self.has_missed_notifications |= height != image.checkpoint.batch.height;
        self.replies.discard_resends();
        self.failed_opens = FailedOpens::default();
        let (table, batch) = (self.table.clone(), image.checkpoint.batch);
        let cluster = &self.replies.identity.cluster;
        match StateMachine::restore_into(
            table,
            cluster,
            &self.configuration,
            &self.implementation,
            image,
            true,
        ) {
            Ok(state) => {
                self.notifier.reset_pacer();
                self.state = Some(state);
                self.follow_state();
                self.output.events.push(ExecutionEvent::Restored(batch));
                self.answer_waiting_routes();
            }
            Err(error) => self.report_failure(batch.height, error.to_string()),
        }
    }

    /// Answers the inputs that arrived and were executed while this replica was not replying.
    fn answer_waiting_routes(&mut self) {
        if self.is_replying() {
            for result in self.failed_opens.iter_results() {
                self.routes.resolve_routes(&result.input, false, |route| {
                    (self.replies).send_result(result, route.connection, &mut self.output.outboxes);
                });
            }
        }
        self.answer_routes_of((0..self.table.device_count()).map(DeviceId));
    }

    fn answer_routes_of(&mut self, devices: impl Iterator<Item = DeviceId>) {
        let Some(state) = self.state.as_ref().filter(|_| self.is_reply_enabled) else {
            return;
        };
        for device in devices {
            let session = self.table.load_session(device);
            if session.is_open() {
                (self.routes).resolve_routes(&session.last_input, true, |route| {
                    if route.header == session.last_input {
                        let (replies, outboxes) = (&mut self.replies, &mut self.output.outboxes);
                        replies.answer_from_state(state, &session, route.connection, outboxes);
                    }
                });
            }
            if let Some(route) = self.routes.find_last_route(device) {
                send_session_hint(&session, &route, &mut self.output.outboxes);
            }
        }
    }

    /// Discards the state if it, or one of its checkpoint jobs, has failed.
    fn check_failure(&mut self) {
        if let Some((height, reason)) = self.state.as_ref().and_then(StateMachine::get_failure) {
            self.report_failure(height, reason.into());
        }
    }

    fn report_failure(&mut self, height: u64, reason: String) {
        self.state = None;
        self.replies.discard_resends();
        self.statistics.failure_count += 1;
        (self.output.events).push(ExecutionEvent::Failed { height, reason });
    }
}

#[inline]
fn send_session_hint(session: &Session, arrival: &Arrival, outboxes: &mut [Outbox]) {
    if let Some(hint) = session.create_hint(&arrival.header) {
        let outbox = &mut outboxes[arrival.connection.thread_index()];
        outbox.session_hints.push((arrival.connection, hint));
    }
}
