//! Pads every set, and withholds the votes that let correct replicas drop those sets.

use std::sync::Arc;

use vumara_consensus::message::{InputSet, Message, Response};
use vumara_protocol::{PackedInputs, ReplicaMask};

use super::context::{Behaviour, Context};

/// The replica still echoes and votes in every tick, so that ordering continues.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Padding {
    /// The bytes that replace the inputs of each set. Correct replicas accept 32,000 at any load.
    pub byte_count: u16,
    /// The replicas that get no finality vote or certificate.
    pub finality_victims: ReplicaMask,
    /// The replicas that get no checkpoint vote.
    pub checkpoint_victims: ReplicaMask,
}

impl Behaviour for Padding {
    fn intercept_outgoing(
        &mut self,
        context: &mut Context<'_>,
        recipients: ReplicaMask,
        mut message: Message,
    ) {
        let mut victims = ReplicaMask::default();
        match &mut message {
            Message::Set(set) if set.owner == context.knowledge.identity.replica => {
                let inputs = PackedInputs {
                    bytes: vec![0; self.byte_count.into()],
                };
                *set = Arc::new(InputSet {
                    inputs,
                    ..InputSet::clone(set)
                });
                context.record_effect();
            }
            Message::Finalize(_) | Message::Response(Response::Certificates(_)) => {
                victims = self.finality_victims;
            }
            Message::Checkpoint(_) | Message::Response(Response::Checkpoints(_)) => {
                victims = self.checkpoint_victims;
            }
            Message::Heartbeat(heartbeat) => {
                let all_victims = self.finality_victims.union(self.checkpoint_victims);
                if !recipients.intersection(all_victims).is_empty() {
                    heartbeat.vote_ids.clear();
                }
            }
            _ => {}
        }
        context.send_message(recipients.difference(victims), message);
    }
}
