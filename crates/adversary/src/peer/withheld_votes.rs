//! The peer side of `wrong_replies`: every quorum needs all 5 correct replicas.

use vumara_consensus::message::Message;
use vumara_protocol::ReplicaMask;

use super::context::{Behaviour, Context};

pub(super) struct WithheldVotes;

impl Behaviour for WithheldVotes {
    fn intercept_outgoing(
        &mut self,
        context: &mut Context<'_>,
        recipients: ReplicaMask,
        mut message: Message,
    ) {
        match &mut message {
            Message::Statements(_) | Message::Finalize(_) | Message::Checkpoint(_) => {
                return context.record_effect();
            }
            // The colluders agree on these results, so a third would make correct replicas stop.
            Message::Heartbeat(heartbeat) => {
                for (_, result) in &mut heartbeat.results {
                    *result = !*result;
                }
            }
            _ => {}
        }
        context.send_message(recipients, message);
    }
}
