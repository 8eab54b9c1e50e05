//! The ordering thread: polls the `Node`, and performs its actions strictly in order.

use super::disk::Records;
use super::{Disk, Halt, Process, begin_write};
use crate::network::PeerEvent;
use crate::world::{HostId, World};
use crate::{Effect, Micros, NEVER};
use rand::Rng;
use std::collections::VecDeque;
use std::rc::Rc;
use vumara_adversary::peer::Transmission;
use vumara_consensus::{Action, ExecutionEvent, Node};
use vumara_protocol::{InputList, ReplicaMask};

/// The time from a message's arrival, or from the end of a poll, to the next poll.
const WAKE_LATENCY_US: Micros = 100;

pub(super) struct OrderingThread {
    pub(super) node: Node,
    /// They wait for the next poll, and do not cause one.
    pub(super) inputs: InputList,
    events: Vec<ExecutionEvent>,
    woken_at: Micros,
    polled_at: Micros,
    actions: VecDeque<Action>,
    unsynced: Records,
    sync_ends_at: Option<Micros>,
}

impl OrderingThread {
    pub(super) fn new(node: Node) -> Self {
        Self {
            node,
            inputs: InputList::default(),
            events: Vec::new(),
            woken_at: NEVER,
            polled_at: 0,
            actions: VecDeque::new(),
            unsynced: Vec::new(),
            sync_ends_at: None,
        }
    }

    pub(super) fn post_event(&mut self, now: Micros, event: ExecutionEvent) {
        if !matches!(event, ExecutionEvent::Executed { .. }) {
            self.woken_at = self.woken_at.min(now);
        }
        self.events.push(event);
    }

    /// Unsynced records are lost, except for any prefix of a write that was in progress.
    pub(super) fn abandon_writes(mut self, host: HostId, disk: &mut Disk, world: &mut World) {
        let max_count = self.sync_ends_at.map_or(0, |_| self.unsynced.len());
        let lost = self
            .unsynced
            .split_off(world.random.random_range(0..=max_count));
        (world.report).count_effects(Effect::UnsyncedRecordLoss, lost.len() as u64);
        self.complete_write(host, disk, world);
    }

    fn complete_write(&mut self, host: HostId, disk: &mut Disk, world: &mut World) {
        for (_, record) in &self.unsynced {
            world.check_synced_record(host.replica, record);
        }
        disk.append_records(std::mem::take(&mut self.unsynced));
    }
}

impl Process {
    pub(super) fn compute_ordering_deadline(&self, host: HostId, world: &World) -> Micros {
        let thread = &self.ordering;
        thread.sync_ends_at.unwrap_or_else(|| {
            let adversary_deadline = (self.byzantine.as_ref())
                .map_or(NEVER, |byzantine| byzantine.adversary.next_deadline());
            let arrival = world.network.mailboxes[host.index()].next_arrival();
            (arrival.min(thread.woken_at).saturating_add(WAKE_LATENCY_US))
                .min(self.to_world_time(thread.node.next_deadline().min(adversary_deadline)))
                .max(thread.polled_at + WAKE_LATENCY_US)
        })
    }

    pub(super) fn run_ordering(
        &mut self,
        host: HostId,
        disk: &mut Disk,
        remaining_action_count: &mut Option<u32>,
        world: &mut World,
    ) -> Result<(), Halt> {
        if self.ordering.sync_ends_at.take().is_some() {
            self.ordering.complete_write(host, disk, world);
        } else {
            self.poll_node(host, world);
        }
        while self.ordering.sync_ends_at.is_none()
            && let Some(mut action) = self.ordering.actions.pop_front()
        {
            let is_last = *remaining_action_count == Some(1);
            *remaining_action_count = remaining_action_count.map(|count| count - 1);
            if is_last && let Action::Send { recipients, .. } = &mut action {
                *recipients = ReplicaMask(recipients.0 & world.random.random::<u8>());
            }
            self.perform_action(host, disk, action, world)?;
            if is_last {
                let is_interrupted = !self.ordering.actions.is_empty();
                (world.report).count_effects(Effect::CrashBetweenActions, is_interrupted.into());
                return Err(Halt::CrashDue);
            }
        }
        self.poll_adversary(host, world);
        Ok(())
    }

    fn poll_adversary(&mut self, host: HostId, world: &mut World) {
        let now = self.read_clock(world);
        let Some(byzantine) = &mut self.byzantine else {
            return;
        };
        for (recipients, transmission) in byzantine.adversary.poll(now, &self.ordering.node) {
            match transmission {
                Transmission::Message(message) => world.send_message(host, recipients, message),
                Transmission::Bytes(_) => recipients
                    .iter()
                    .for_each(|peer| world.penalize_host(host, peer)),
            }
        }
    }

    fn poll_node(&mut self, host: HostId, world: &mut World) {
        let now = self.read_clock(world);
        let thread = &mut self.ordering;
        while let Some(event) = world.network.mailboxes[host.index()].pop_arrived(world.now) {
            match event {
                PeerEvent::Link(peer, is_up) => thread.node.handle_link(now, peer, is_up),
                PeerEvent::Message(peer, message) => {
                    world.mutator.observe_message(host.replica, &message);
                    let message = Rc::unwrap_or_clone(message);
                    match &mut self.byzantine {
                        Some(byzantine) => byzantine.adversary.handle_incoming(
                            now,
                            &mut thread.node,
                            peer,
                            message,
                        ),
                        None => thread.node.handle_message(now, peer, message),
                    }
                }
            }
        }
        for event in thread.events.drain(..) {
            thread.node.handle_execution_event(now, event);
        }
        if !thread.inputs.is_empty() {
            thread.node.add_inputs(&thread.inputs);
            thread.inputs.clear();
        }
        thread.actions = thread.node.poll(now).into();
        (thread.woken_at, thread.polled_at) = (NEVER, world.now);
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
                world.check_notarized_body(host.replica, &message, disk);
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
            Action::Append { view, record } => self.ordering.unsynced.push((view, record)),
            Action::Sync => {
                let end = begin_write(host, world, world.config.sync_us)?
                    .max(self.operation_limit.begin_sync(host, world));
                self.ordering.sync_ends_at = Some(end);
                let duration = end - world.now;
                let ended_at = self.read_clock(world) + duration;
                self.ordering.node.record_sync(ended_at, duration);
            }
            Action::Execution(command) => {
                world.check_command(host.replica, &command);
                self.execution.post_command(host, world, command);
            }
            Action::SaveSnapshot(image) => self.snapshots.work.fetched_image = Some(image),
            Action::Prune(batch) => {
                world.count_effect(Effect::LogPruning);
                disk.prune_log(batch.view);
                self.snapshots.work.stable_height = Some(batch.height);
            }
        }
        Ok(())
    }
}
