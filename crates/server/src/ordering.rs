//! The ordering thread: drives the `Node` with peer messages, inputs and execution's reports.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender};
use std::time::{Duration, Instant};

use anyhow::Result;
use mio::Events;
use vumara_consensus::{Action, ExecutionCommand, ExecutionEvent, Micros, Node, RelayCommand};
use vumara_protocol::{BatchId, InputList, REPLICA_COUNT};

use crate::archive::Archive;
use crate::device::FlowBoard;
use crate::execution::SnapshotQueue;
use crate::hooks::{PeerContext, PeerInterceptor};
use crate::inbox::Inbox;
use crate::ledger::LedgerQueue;
use crate::lifecycle::Shutdown;
use crate::log_writer::{LogCommand, LogQueue};
use crate::node_requester::FollowerRequest;
use crate::observer_transfer::ObserverTransfer;
use crate::peer::{LinkEvent, PeerLinks};
use crate::status::StatusBoard;
use crate::timer::{Clock, PrecisePoll, SuspensionDetector, WallClock};
use crate::upgrade::NodeChannels;

const STATUS_INTERVAL: Duration = Duration::from_millis(20);
/// A peer with this many new violations in one status interval is penalized: each can cost a
/// signature verification.
const MAX_VIOLATIONS_PER_INTERVAL: u64 = 32;

struct PassThrough;

impl PeerInterceptor for PassThrough {}

pub(crate) struct OrderingThread {
    pub clock: Clock,
    pub wall_clock: WallClock,
    pub poll: PrecisePoll,
    pub node: Node,
    pub links: PeerLinks,
    pub ledger: LedgerQueue,
    pub log: LogQueue,
    pub inputs: Arc<Inbox<InputList>>,
    pub flow: Arc<FlowBoard>,
    pub commands: Sender<ExecutionCommand>,
    pub relay_commands: Arc<Inbox<Vec<RelayCommand>>>,
    pub execution_events: Receiver<ExecutionEvent>,
    pub snapshots: Arc<SnapshotQueue>,
    pub fork_detector: vumara_execution::ForkDetector,
    pub follower_requests: Receiver<FollowerRequest>,
    pub status: Arc<StatusBoard>,
    pub archive: Arc<Archive>,
    pub upgrade_channels: NodeChannels,
    /// The stable checkpoints up to which the log is pruned once the archive has synced their batches.
    pub pending_prunes: VecDeque<BatchId>,
}

impl OrderingThread {
    pub fn run(
        mut self,
        interceptor: Option<Box<dyn PeerInterceptor>>,
        shutdown: &Shutdown,
    ) -> Result<()> {
        let mut interceptor = interceptor.unwrap_or_else(|| Box::new(PassThrough));
        let mut socket_events = Events::with_capacity(128);
        let mut link_events = Vec::new();
        let mut inputs = InputList::default();
        let mut violation_counts = [0; REPLICA_COUNT];
        let mut observer_transfer = ObserverTransfer::default();
        let mut suspensions = SuspensionDetector::start();
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let mut deadline = Instant::now();
        let mut next_status = deadline;
        let mut archived_height = self.release_archived_batches(deadline);
        while !shutdown.is_requested() {
            self.poll.wait_until(&mut socket_events, deadline)?;
            // The clocks are read afterwards, so that no pause can date a set before its inputs.
            self.inputs.swap_items(&mut inputs);
            let now = Instant::now();
            socket_events
                .iter()
                .for_each(|event| self.links.record_event(event));
            self.links.receive_events(now, &mut link_events)?;

            let mut context = PeerContext {
                now: self.clock.to_micros(now),
                node: &mut self.node,
                links: &mut self.links,
            };
            for event in link_events.drain(..) {
                match event {
                    LinkEvent::Up(_) | LinkEvent::Down(_) => {}
                    LinkEvent::Message(peer, message) => {
                        interceptor.intercept_incoming(&mut context, peer, message)
                    }
                }
            }
            self.execution_events
                .try_iter()
                .for_each(|event| context.node.handle_execution_event(context.now, event));
            context
                .node
                .handle_persisted(self.log.get_persisted_sequence());
            context.node.add_inputs(&inputs);
            inputs.clear();
            let node_time = context.now;
            if let Some(duration) = suspensions.take_suspension() {
                (self.node).add_suspension(node_time, duration.as_micros() as Micros);
            }
            self.ledger.deliver_results(&mut self.node);
            let actions = self.node.poll(node_time);
            self.ledger.start_job(&mut self.node);
            for action in actions {
                self.perform_action(action, node_time, &mut *interceptor);
            }
            self.flow.publish_listing(self.node.get_listing_schedule());
            let tick_deadline =
                interceptor.handle_tick(&mut self.create_context(self.clock.read_micros()));
            self.links.flush_links();
            (self.upgrade_channels).serve_node(&mut self.node, node_time, archived_height);

            for FollowerRequest { request, responder } in self.follower_requests.try_iter() {
                let response = observer_transfer.serve_request(&mut self.node, node_time, &request);
                // The follower may have disconnected.
                let _ = responder.send(response);
            }
            if now >= next_status {
                next_status = now + STATUS_INTERVAL;
                (self.fork_detector).date_certificates(self.node.read_elapsed_clock_ms(node_time));
                (self.node).set_wall_clock(self.clock.read_micros(), self.wall_clock.read_ms());
                archived_height = self.release_archived_batches(now);
                self.publish_status(node_time, &mut violation_counts)?;
            }
            (self.node).record_busy_time(now.elapsed().as_micros() as Micros, core_count);
            deadline = self.clock.limit_deadline(
                self.links.get_deadline(now),
                self.node.next_deadline().min(tick_deadline),
            );
        }
        Ok(())
    }

    /// Lets the node and its log drop the batches that the archive has. At its limit, each drops all
    /// stable ones: the archive copies only batches with a certificate, which faulty peers can withhold.
    /// Returns the height that the archive has synced.
    fn release_archived_batches(&mut self, now: Instant) -> u64 {
        let progress = self.archive.get_progress(now);
        self.node.set_archived_height(progress.copied_height);
        let is_log_full = self.log.is_full();
        let is_due = |batch: &mut BatchId| is_log_full || batch.height <= progress.synced_height;
        while let Some(batch) = self.pending_prunes.pop_front_if(is_due) {
            self.log.push_command(LogCommand::Prune(batch.tick));
        }
        if let Some(batch) = self.pending_prunes.front() {
            self.archive.request_sync(batch.height);
        }
        progress.synced_height
    }

    fn create_context(&mut self, now: Micros) -> PeerContext<'_> {
        PeerContext {
            now,
            node: &mut self.node,
            links: &mut self.links,
        }
    }

    fn perform_action(
        &mut self,
        action: Action,
        now: Micros,
        interceptor: &mut dyn PeerInterceptor,
    ) {
        match action {
            Action::Send {
                recipients,
                message,
            } => interceptor.intercept_outgoing(&mut self.create_context(now), recipients, message),
            Action::Append { tick, record } => {
                self.log.push_command(LogCommand::Append(tick, record))
            }
            Action::Persist(sequence) => self.log.push_command(LogCommand::Persist(sequence)),
            // The receiver is gone only during a shutdown.
            Action::Execution(command) => drop(self.commands.send(command)),
            Action::Relay(_) if self.relay_commands.is_full() => {}
            Action::Relay(command) => (self.relay_commands)
                .append_items(command.measure_bytes(), |queued| queued.push(command)),
            Action::SaveSnapshot(image) => self
                .snapshots
                .update_work(|work| work.fetched_image = Some(image)),
            Action::Prune(batch) => {
                self.pending_prunes.push_back(batch);
                self.snapshots
                    .update_work(|work| work.stable_height = Some(batch.height));
            }
            Action::DeleteSnapshot(height) => self
                .snapshots
                .update_work(|work| work.dropped_heights.push(height)),
        }
    }

    fn publish_status(
        &mut self,
        now: Micros,
        violation_counts: &mut [u64; REPLICA_COUNT],
    ) -> Result<()> {
        (self.flow).publish_status(now, self.node.get_flow_status(now));
        let status = self.node.get_status(now);
        for (peer, count) in status.peers.iter().zip(violation_counts) {
            if peer.violation_count.saturating_sub(*count) >= MAX_VIOLATIONS_PER_INTERVAL {
                self.links
                    .penalize_peer(peer.replica, "too many invalid messages");
            }
            *count = peer.violation_count;
        }
        (self.status).publish_node_status(Instant::now(), status, self.log.get_progress())
    }
}
