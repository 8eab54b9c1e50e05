//! The ordering thread: polls the `Node`, and performs its actions strictly in order.

use super::processor::{AUTHENTICATED_INPUT_NS, POOLED_INPUT_NS, compute_message_cost};
use super::throttled_core::Thread;
use super::{Disk, Halt, Process};
use crate::world::{HostId, World};
use crate::{Effect, Micros, NEVER};
use rand::RngExt;
use std::rc::Rc;
use vumara_adversary::peer::Transmission;
use vumara_consensus::timing::SILENCE_TIMEOUT;
use vumara_consensus::{Action, ExecutionEvent, Node};
use vumara_protocol::{InputList, ReplicaMask};

/// The time from a message's arrival, or from the end of a poll, to the next poll.
const WAKE_LATENCY_US: Micros = 100;

pub(super) struct OrderingThread {
    pub(super) node: Node,
    /// They wait for the next poll, and do not cause one.
    pub(super) inputs: InputList,
    /// How many of them a throttled device thread has read from the load.
    pub(super) load_input_count: u64,
    events: Vec<ExecutionEvent>,
    woken_at: Micros,
    /// When the last poll ends, given its processor time.
    polled_at: Micros,
    /// The result of a poll that has not ended.
    actions: Option<Vec<Action>>,
}

impl OrderingThread {
    pub(super) fn new(node: Node) -> Self {
        Self {
            node,
            inputs: InputList::default(),
            load_input_count: 0,
            events: Vec::new(),
            woken_at: NEVER,
            polled_at: 0,
            actions: None,
        }
    }

    pub(super) fn post_event(&mut self, now: Micros, event: ExecutionEvent) {
        if !matches!(event, ExecutionEvent::Executed { .. }) {
            self.wake(now);
        }
        self.events.push(event);
    }

    pub(super) fn wake(&mut self, now: Micros) {
        self.woken_at = self.woken_at.min(now);
    }
}

impl Process {
    pub(super) fn compute_ordering_deadline(&self, host: HostId, world: &World) -> Micros {
        let thread = &self.ordering;

        if thread.actions.is_some() {
            return (thread.polled_at).max(world.compute_work_end(host, Thread::Ordering));
        }
        let adversary_deadline = (self.byzantine.as_ref())
            .map_or(NEVER, |byzantine| byzantine.adversary.next_deadline());
        let arrival = world.network.mailboxes[host.index()].next_arrival();
        (arrival.min(thread.woken_at).saturating_add(WAKE_LATENCY_US))
            .min(self.to_world_time(thread.node.next_deadline().min(adversary_deadline)))
            .max(thread.polled_at + WAKE_LATENCY_US)
    }

    pub(super) fn run_ordering(
        &mut self,
        host: HostId,
        disk: &mut Disk,
        remaining_action_count: &mut Option<u32>,
        world: &mut World,
    ) -> Result<(), Halt> {
        if self.ordering.actions.is_none() {
            self.poll_node(host, world);
        }
        let has_ended = self.compute_ordering_deadline(host, world) <= world.now;
        let Some(mut actions) = self
            .ordering
            .actions
            .take_if(|_| has_ended)
            .map(Vec::into_iter)
        else {
            return Ok(());
        };
        while let Some(mut action) = actions.next() {
            let is_last = *remaining_action_count == Some(1);
            *remaining_action_count = remaining_action_count.map(|count| count - 1);
            if is_last && let Action::Send { recipients, .. } = &mut action {
                *recipients = ReplicaMask(recipients.0 & world.random.random::<u8>());
            }
            self.perform_action(host, disk, action, world)?;
            if is_last {
                let is_interrupted = actions.len() > 0;
                (world.report).count_effects(Effect::CrashBetweenActions, is_interrupted.into());
                return Err(Halt::CrashDue);
            }
        }
        self.poll_adversary(host, world);
        self.export_upgrade(host, world)
    }

    fn poll_adversary(&mut self, host: HostId, world: &mut World) {
        let now = self.read_clock(world);
        let Some(byzantine) = &mut self.byzantine else {
            return;
        };
        for (recipients, transmission) in byzantine.adversary.poll(now, &self.ordering.node) {
            match transmission {
                Transmission::Message(message) => world.send_message(host, recipients, message),
                // The transport drops what it cannot decode.
                Transmission::Bytes(_) => {}
            }
        }
    }

    fn poll_node(&mut self, host: HostId, world: &mut World) {
        let now = self.read_clock(world);
        let thread = &mut self.ordering;
        let wall_clock_ms = world.read_wall_clock_ms(host.replica);
        thread
            .node
            .set_wall_clock(now, wall_clock_ms.saturating_add_signed(self.clock_skew_ms));
        world.deployment.take_signature_cost();
        let mut cost_ns = 0;
        let mailbox_index = host.index();
        while let Some((peer, message)) =
            world.network.mailboxes[mailbox_index].pop_arrived(world.now)
        {
            world.mutator.observe_message(host.replica, &message);
            cost_ns += compute_message_cost(&message);
            let message = Rc::unwrap_or_clone(message);
            match &mut self.byzantine {
                Some(byzantine) => {
                    (byzantine.adversary).handle_incoming(now, &mut thread.node, peer, message)
                }
                None => thread.node.handle_message(now, peer, message),
            }
        }
        thread.node.handle_persisted(self.log.persisted_sequence);
        for event in thread.events.drain(..) {
            thread.node.handle_execution_event(now, event);
        }
        if !thread.inputs.is_empty() {
            thread.node.add_inputs(&thread.inputs);
            thread.inputs.clear();
        }
        let is_throttled = world.throttled_cores[mailbox_index].is_some();
        cost_ns += std::mem::take(&mut thread.load_input_count) * POOLED_INPUT_NS;
        while !is_throttled
            && let Some(inputs) = world.load.mailboxes[mailbox_index].pop_arrived(world.now)
        {
            cost_ns += inputs.len() as u64 * POOLED_INPUT_NS;
            if world.config.has_single_core {
                cost_ns += inputs.len() as u64 * AUTHENTICATED_INPUT_NS;
            }
            thread.node.add_inputs(&inputs);
        }
        (self.fork_detector).date_certificates(thread.node.read_elapsed_clock_ms(now));
        for action in thread.actions.insert(thread.node.poll(now)) {
            if let Action::Send {
                recipients,
                message,
            } = action
            {
                cost_ns += recipients.len() as u64 * compute_message_cost(message);
            }
        }
        cost_ns += world.deployment.take_signature_cost();
        if world.load.due_at != NEVER {
            world.load.flow_statuses[host.replica.index()] = thread.node.get_flow_status(now);
        }
        // A faulty replica may have any number of processors.
        let cost_us = if self.byzantine.is_some() {
            0
        } else {
            world.reserve_processor(host, Thread::Ordering, world.scale_cost(cost_ns))
        };
        if world.config.reports_busy_time {
            thread.node.record_busy_time(cost_us, 2);
        }
        if cost_us >= SILENCE_TIMEOUT {
            tracing::debug!(cost_us, "long poll");
        }
        (thread.woken_at, thread.polled_at) = (NEVER, world.now + cost_us);
    }

    fn perform_action(
        &mut self,
        host: HostId,
        disk: &mut Disk,
        action: Action,
        world: &mut World,
    ) -> Result<(), Halt> {
        match action {
            Action::Send {
                recipients,
                message,
            } => {
                world.check_finality_vote(host.replica, &message, disk);
                world.check_upgrade_vote(host.replica, &message, disk);
                let now = self.read_clock(world);
                match &mut self.byzantine {
                    Some(byzantine) => byzantine.adversary.handle_outgoing(
                        now,
                        &self.ordering.node,
                        recipients,
                        message,
                    ),
                    None => world.send_message(host, recipients, message),
                }
            }
            Action::Append { tick, record } => self.log.unsynced.push((tick, record)),
            Action::Persist(sequence) => {
                self.log.requested_sequence = Some(sequence);
                self.run_log(host, disk, world)?;
            }
            Action::Execution(command) => {
                world.check_command(host.replica, &command);
                self.execution.post_command(host, world, command);
            }
            Action::Relay(command) => self.execution.post_relay_command(world.now, command),
            Action::SaveSnapshot(image) => self.snapshots.work.fetched_image = Some(image),
            Action::DeleteSnapshot(height) => self.snapshots.work.dropped_heights.push(height),
            Action::Prune(batch) => {
                world.count_effect(Effect::LogPruning);
                disk.prune_log(batch.tick);
                self.snapshots.work.stable_height = Some(batch.height);
            }
        }
        Ok(())
    }
}
