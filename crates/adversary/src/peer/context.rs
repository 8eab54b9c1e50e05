//! The interface between an [`super::Adversary`] and one behaviour.

use rand::rngs::ChaCha8Rng;
use vumara_consensus::message::Message;
use vumara_consensus::{Micros, Node};
use vumara_protocol::{ReplicaId, ReplicaMask};

use super::knowledge::Knowledge;
use crate::FaultSwitch;

/// What an [`super::Adversary`] sends.
#[derive(Clone, Debug)]
pub enum Transmission {
    /// A well-formed message.
    Message(Message),
    /// A message that does not decode.
    Bytes(Vec<u8>),
}

/// The methods are called only while the fault is active. By default they change nothing.
#[allow(unused_variables, reason = "the defaults ignore most parameters")]
pub(super) trait Behaviour: Send {
    /// Returns whether the node receives `message`.
    fn accept_incoming(
        &mut self,
        context: &mut Context<'_>,
        sender: ReplicaId,
        message: &Message,
    ) -> bool {
        true
    }

    fn intercept_outgoing(
        &mut self,
        context: &mut Context<'_>,
        recipients: ReplicaMask,
        message: Message,
    ) {
        context.send_message(recipients, message);
    }

    /// Returns the time by which it must be called again.
    fn handle_tick(&mut self, context: &mut Context<'_>) -> Micros {
        Micros::MAX
    }
}

pub(super) struct Effect {
    pub due_at: Micros,
    pub recipients: ReplicaMask,
    pub transmission: Transmission,
    /// Whether the later behaviours are bypassed.
    pub is_final: bool,
}

pub(super) struct Context<'a> {
    pub now: Micros,
    pub node: &'a Node,
    pub knowledge: &'a Knowledge,
    pub random: &'a mut ChaCha8Rng,
    pub switch: &'a FaultSwitch,
    pub effects: Vec<Effect>,
}

impl Context<'_> {
    pub fn send_message(&mut self, recipients: ReplicaMask, message: Message) {
        self.send_message_at(self.now, recipients, message);
    }

    pub fn send_message_at(&mut self, due_at: Micros, recipients: ReplicaMask, message: Message) {
        self.effects.push(Effect {
            due_at: due_at.max(self.now),
            recipients,
            transmission: Transmission::Message(message),
            is_final: false,
        });
    }

    /// Sends `message` without letting another behaviour of this replica drop or replace it.
    pub fn inject_message(&mut self, recipients: ReplicaMask, message: Message) {
        self.effects.push(Effect {
            due_at: self.now,
            recipients,
            transmission: Transmission::Message(message),
            is_final: true,
        });
    }

    pub fn send_bytes(&mut self, recipients: ReplicaMask, bytes: Vec<u8>) {
        self.effects.push(Effect {
            due_at: self.now,
            recipients,
            transmission: Transmission::Bytes(bytes),
            is_final: true,
        });
    }

    pub fn record_effect(&self) {
        self.switch.record_effects(1);
    }
}
