//! Carries results from replicas that have executed an input to one whose execution lags.
//!
//! Execution decides what to ask for and what to believe. This module only limits the rates.

use crate::message::{InputResult, Message, RelayMessage};
use crate::outbox::Outbox;
use crate::timing::SILENCE_TIMEOUT;
use crate::token_bucket::TokenBucket;
use crate::{Action, Micros, RelayCommand};
use vumara_protocol::{REPLICA_COUNT, ReplicaId, ReplicaMask};

/// What a replica sends to one peer: about 20,000 acknowledgements, or 60% of the national load.
const SENT_BYTES_PER_S: u64 = 1 << 20;

#[derive(Debug)]
pub(crate) struct RelayBudgets {
    sending: [TokenBucket; REPLICA_COUNT],
    /// Twice the sending rate and burst, so that a correct peer's delayed messages pass.
    receiving: [TokenBucket; REPLICA_COUNT],
}

fn measure_bytes(value: &impl borsh::BorshSerialize) -> u64 {
    borsh::object_length(value).unwrap_or(0) as u64
}

impl RelayBudgets {
    pub(crate) fn new() -> Self {
        let create_buckets = |factor: u64| {
            std::array::from_fn(|_| {
                TokenBucket::new(factor * SENT_BYTES_PER_S, factor * SILENCE_TIMEOUT)
            })
        };
        Self {
            sending: create_buckets(1),
            receiving: create_buckets(2),
        }
    }

    /// Sends the items of `message` that are within the budget of `peer`, from the first.
    pub(crate) fn send_message(
        &mut self,
        now: Micros,
        peer: ReplicaId,
        mut message: RelayMessage,
        outbox: &mut Outbox,
    ) {
        let budget = &mut self.sending[peer.index()];
        if !budget.has_tokens(now) {
            return;
        }
        match &mut message {
            RelayMessage::Request { inputs, .. } => {
                inputs.retain(|header| budget.try_spend_tokens(now, measure_bytes(header)))
            }
            RelayMessage::Results(results) => {
                results.retain(|result| budget.try_spend_tokens(now, measure_bytes(result)))
            }
        }
        outbox.send_message(ReplicaMask::of(peer), Message::Relay(message));
    }

    /// Passes `message` to execution if it is within the budget of `sender`.
    pub(crate) fn receive_message(
        &mut self,
        now: Micros,
        sender: ReplicaId,
        message: RelayMessage,
        outbox: &mut Outbox,
    ) {
        let command = RelayCommand::Message {
            sender,
            received_at: now,
            message,
        };
        if self.receiving[sender.index()].try_spend_tokens(now, command.measure_bytes() as u64) {
            outbox.push_action(Action::Relay(command));
        }
    }
}

/// Limits the stored results that execution copies for one peer, to 4 times what can be sent. A
/// header of a few bytes can ask for 20 KB.
#[derive(Debug)]
pub struct ResultBudget(TokenBucket);

impl Default for ResultBudget {
    fn default() -> Self {
        Self(TokenBucket::new(4 * SENT_BYTES_PER_S, SILENCE_TIMEOUT))
    }
}

impl ResultBudget {
    /// Calls `copy_result` and charges its result, unless the budget is spent.
    pub fn charge_result(
        &mut self,
        now: Micros,
        copy_result: impl FnOnce() -> InputResult,
    ) -> Option<InputResult> {
        let result = self.0.has_tokens(now).then(copy_result)?;
        self.0.spend_tokens(now, measure_bytes(&result));
        Some(result)
    }
}

impl RelayCommand {
    /// Returns about the memory that the command takes in a queue.
    pub fn measure_bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::ReportLag => 0,
                Self::Message { message, .. } => measure_bytes(message) as usize,
            }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MILLISECOND, SECOND};
    use vumara_protocol::{INPUT_HEADER_BYTES, InputHeader};

    #[test]
    fn flood_is_limited_in_both_directions_and_costs_other_peers_nothing() {
        let [flooder, other] = [5, 6].map(|index| ReplicaId::new(index).unwrap());
        let (mut budgets, mut outbox) = (RelayBudgets::new(), Outbox::new(ReplicaId::FIRST));
        let message = RelayMessage::Request {
            configuration_number: 0,
            inputs: vec![InputHeader::default(); 10_000 / INPUT_HEADER_BYTES],
        };
        for now in (0..SECOND).step_by(MILLISECOND as usize) {
            budgets.send_message(now, flooder, message.clone(), &mut outbox);
            budgets.receive_message(now, flooder, message.clone(), &mut outbox);
        }
        let (mut sent_bytes, mut received_bytes) = (0, 0);
        for action in outbox.take_actions() {
            match action {
                Action::Send { message, .. } => sent_bytes += measure_bytes(&message),
                Action::Relay(command) => received_bytes += command.measure_bytes() as u64,
                action => panic!("action={action:?}"),
            }
        }
        let limits = SENT_BYTES_PER_S..SENT_BYTES_PER_S * 3 / 2;
        assert!(limits.contains(&sent_bytes) && limits.contains(&(received_bytes / 2)));
        budgets.send_message(SECOND, other, message.clone(), &mut outbox);
        budgets.receive_message(SECOND, other, message, &mut outbox);
        assert_eq!(outbox.take_actions().len(), 2);
    }
}
