//! The links between replicas.

use crate::mailbox::Mailbox;
use crate::topology::SiteQueues;
use crate::world::{HOST_COUNT, HostId, World};
use crate::{Effect, Fault, FaultId, Healing, MILLISECOND, MessageKind, Micros};
use rand::RngExt;
use std::rc::Rc;
use vumara_consensus::MAX_SET_INPUTS;
use vumara_consensus::message::Message;
use vumara_protocol::{ReplicaId, ReplicaMask, UpgradeCertificate};

/// The server dials a missing peer this often.
const DIAL_INTERVAL_US: Micros = 25 * MILLISECOND;

/// What a test's filter does with one message.
#[derive(Clone, Debug)]
pub enum Delivery {
    /// Pass it on.
    Deliver,
    /// Lose it.
    Drop,
    /// Pass it on after this much extra time.
    Delay(Micros),
    /// Pass on another message instead.
    Replace(Box<Message>),
}

pub(crate) type Filter = Box<dyn FnMut(ReplicaId, ReplicaId, &Message) -> Delivery>;

#[derive(Clone, Copy, Default)]
struct Link {
    established_at: Micros,
    last_arrival: Micros,
}

#[derive(Default)]
pub(crate) struct Network {
    pub(crate) mailboxes: [Mailbox<(ReplicaId, Rc<Message>)>; HOST_COUNT],
    pub(crate) filter: Option<Filter>,
    /// The replicas whose timeliness `filter` affects.
    pub(crate) filtered_replicas: ReplicaMask,
    links: [[Link; HOST_COUNT]; HOST_COUNT],
    queues: SiteQueues,
    /// See [`crate::Simulation::serve_forged_certificate`].
    pub(crate) forged_certificate: Option<UpgradeCertificate>,
    /// By host, the upgrade that started its release. Different releases have no link.
    pub(crate) upgrade_numbers: [u32; HOST_COUNT],
    /// Messages that wait for a partition to end.
    held: Vec<(FaultId, HostId, HostId, Rc<Message>)>,
}

impl World {
    /// Sends what the node of `sender` emitted, after any mutation.
    pub(crate) fn send_message(
        &mut self,
        sender: HostId,
        recipients: ReplicaMask,
        mut message: Message,
    ) {
        self.forge_votes(sender, recipients, &mut message);
        tracing::trace!(recipients = format!("{:07b}", recipients.0), ?message);
        if let Message::Set(set) = &message
            && set.owner == sender.replica
            && tracing::enabled!(target: "inputs", tracing::Level::TRACE)
        {
            let inputs = set.inputs.unpack(MAX_SET_INPUTS).unwrap_or_default();
            for input in inputs.iter() {
                tracing::trace!(target: "inputs", tick = set.tick, header = ?input.header, "listed");
            }
        }
        self.report.extend_trace(MessageKind::of(&message) as u64);
        self.check_sent_message(sender.replica, &message);
        let message = Rc::new(message);
        for replica in recipients.iter() {
            let mut message = (self.mutate_message(sender.replica, replica, &message))
                .map_or_else(|| message.clone(), Rc::new);
            let filter = self.network.filter.as_mut();
            let mut delay_us = 0;
            match filter.map(|filter| filter(sender.replica, replica, &message)) {
                None | Some(Delivery::Deliver) => {}
                Some(Delivery::Drop) => continue,
                Some(Delivery::Delay(extra_us)) => delay_us = extra_us,
                Some(Delivery::Replace(other)) => message = other.into(),
            }
            if self.has_twin(replica) {
                let is_twin = true;
                self.transmit_message(
                    sender,
                    HostId { replica, is_twin },
                    message.clone(),
                    delay_us,
                );
            }
            self.transmit_message(sender, HostId::primary(replica), message, delay_us);
        }
    }

    /// Without a split, a second process hears everything and sends no sets or statements, so
    /// that it is up to date when a split begins.
    fn is_twin_link_open(&mut self, sender: HostId, recipient: HostId, message: &Message) -> bool {
        if !self.has_twin(sender.replica) && !self.has_twin(recipient.replica) {
            return true;
        }
        let Some((side, _)) = self.faults.get_twin_split() else {
            return !sender.is_twin || !matches!(message, Message::Set(_) | Message::Statements(_));
        };
        let is_on_side = |host: HostId| {
            host.is_twin || (!self.has_twin(host.replica) && side.contains(host.replica))
        };
        let is_open = is_on_side(sender) == is_on_side(recipient);
        if is_open && sender.is_twin && matches!(message, Message::Statements(_)) {
            self.count_effect(Effect::Twins);
        }
        is_open
    }

    pub(crate) fn transmit_message(
        &mut self,
        sender: HostId,
        recipient: HostId,
        message: Rc<Message>,
        mut extra_delay_us: Micros,
    ) {
        let upgrade_numbers = &self.network.upgrade_numbers;
        if !self.is_running[recipient.index()]
            || upgrade_numbers[sender.index()] != upgrade_numbers[recipient.index()]
            || self.now < self.network.links[sender.index()][recipient.index()].established_at
            || !self.operator.is_authenticated(sender, recipient)
            || !self.is_twin_link_open(sender, recipient, &message)
        {
            return;
        }
        let (from, to) = (sender.replica, recipient.replica);
        let (mut copy_count, mut delay_effect) = (1, None);
        for (id, fault) in &self.faults.0 {
            let lost_to = match fault {
                Fault::Loss { links, percent } if links.contains(from, to) => {
                    (self.random.random_ratio(*percent, 100)).then_some(Effect::Loss)
                }
                Fault::SelectiveLoss { links, kinds } if links.contains(from, to) => {
                    (kinds.contains(&MessageKind::of(&message))).then_some(Effect::SelectiveLoss)
                }
                Fault::Partition { links, healing } if links.contains(from, to) => {
                    if *healing == Healing::Retransmit {
                        (self.network.held).push((*id, sender, recipient, message.clone()));
                    }
                    Some(links.classify_partition())
                }
                Fault::Duplication { percent } if self.random.random_ratio(*percent, 100) => {
                    copy_count = 2;
                    None
                }
                Fault::Reordering { max_delay_us } => {
                    extra_delay_us += self.random.random_range(0..=*max_delay_us);
                    delay_effect = Some(Effect::Reordering);
                    None
                }
                Fault::Delay {
                    links,
                    max_delay_us,
                } if links.contains(from, to) => {
                    extra_delay_us += self.random.random_range(0..=*max_delay_us);
                    delay_effect = Some(Effect::Delay);
                    None
                }
                _ => None,
            };
            if let Some(effect) = lost_to {
                return self.report.count_effects(effect, 1);
            }
        }
        let (topology, queues) = (&self.config.topology, &mut self.network.queues);
        let Some(transfer) =
            queues.enqueue_message(self.now, topology, from, to, &message, &mut self.random)
        else {
            return;
        };
        (self.report).count_effects(
            Effect::Retransmission,
            (transfer.retransmission_us > 0).into(),
        );
        let mut arrival = self.now + self.draw_link_delay(from, to) + extra_delay_us;
        let link = &mut self.network.links[sender.index()][recipient.index()];
        match delay_effect {
            Some(effect) => {
                (self.report).count_effects(effect, (arrival < link.last_arrival).into())
            }
            None if extra_delay_us == 0 => arrival = arrival.max(link.last_arrival),
            None => {}
        }
        // A long delay must not hold up the messages that follow the fault.
        if extra_delay_us == 0 || delay_effect.is_some() {
            link.last_arrival = arrival.min(self.now + 20 * MILLISECOND);
        }
        arrival += transfer.queueing_us + transfer.retransmission_us;
        let mailbox = &mut self.network.mailboxes[recipient.index()];
        if copy_count == 2 {
            self.report.count_effects(Effect::Duplication, 1);
            let delay_us = self.random.random_range(0..5 * MILLISECOND);
            mailbox.push_item(arrival + delay_us, (from, message.clone()));
        }
        mailbox.push_item(arrival, (from, message));
    }

    pub(crate) fn draw_link_delay(&mut self, sender: ReplicaId, recipient: ReplicaId) -> Micros {
        (self.config.topology).draw_delay(sender, recipient, &mut self.random)
    }

    /// Records the release that `host` runs. No message of another release is retransmitted.
    pub(crate) fn set_upgrade_number(&mut self, host: HostId, number: u32) {
        if std::mem::replace(&mut self.network.upgrade_numbers[host.index()], number) != number {
            (self.network.held).retain(|entry| entry.1 != host && entry.2 != host);
        }
    }

    /// Establishes a new connection between two running hosts.
    pub(crate) fn connect_hosts(&mut self, first: HostId, second: HostId) {
        if !self.is_running[first.index()] || !self.is_running[second.index()] {
            return;
        }
        let handshake_us = 4 * self.draw_link_delay(first.replica, second.replica);
        let time = self.now + self.random.random_range(0..DIAL_INTERVAL_US) + handshake_us;
        for (host, peer) in [(first, second), (second, first)] {
            self.network.links[host.index()][peer.index()].established_at = time;
        }
    }

    /// Sends the messages that the partition `id` held back.
    pub(crate) fn release_messages(&mut self, id: FaultId) {
        let released: Vec<_> = self
            .network
            .held
            .extract_if(.., |entry| entry.0 == id)
            .collect();
        for (_, sender, recipient, message) in released {
            // The transport keeps no backlog, so these late messages take none of its bandwidth.
            let bytes_per_s = self.config.topology.bytes_per_s.take();
            self.transmit_message(sender, recipient, message, 0);
            self.config.topology.bytes_per_s = bytes_per_s;
        }
    }
}
