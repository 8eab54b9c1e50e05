//! Lets a replica whose execution lags answer with results that 3 peers gave identically.
//!
//! One of those peers is correct, so the result is the one that this replica will compute later.
//! Devices see an ordinary answer. `journal/slow-execution.md` has the alternatives.

mod requester;
mod responder;

pub(super) use requester::Requester;
pub use requester::VOTE_LIFETIME_US;
pub(super) use responder::Responder;

use super::Executor;
use crate::state::session::is_state_change;
use vumara_consensus::message::{InputResult, RelayMessage};
use vumara_consensus::{ExecutionEvent, Micros, RelayCommand};
use vumara_protocol::ReplicaId;

/// How long both sides remember a request. A device resends several times within it.
const REQUEST_LIFETIME_US: Micros = 1_000_000;

impl Executor {
    /// Performs `command` at once, ahead of any queued or running batch. Its results are in the next
    /// [`Self::poll`].
    pub fn handle_relay_command(&mut self, now: Micros, command: RelayCommand) {
        self.check_failure();
        if !self.is_replying() {
            return;
        }
        let RelayCommand::Message {
            sender,
            received_at,
            message,
        } = command
        else {
            return self.requester.record_lag(now);
        };
        match message {
            RelayMessage::Request {
                configuration_number,
                inputs,
            } => {
                // The sender would sign with a key that may have expired, and cannot know that yet.
                let is_key_replaced = self.chain.iter_links().any(|link| {
                    link.amendment.number > configuration_number
                        && (link.amendment.get_new_key()).is_some_and(|key| key.0 == sender)
                });
                if !is_key_replaced {
                    match &self.state {
                        Some(state) => self.responder.add_request(now, sender, &inputs, state),
                        None => self.responder.defer_request(sender, inputs),
                    }
                }
            }
            RelayMessage::Results(results) if self.retirement_tick.is_none() => {
                for result in results {
                    if let Some(result) = self.requester.add_vote(received_at, sender, result) {
                        self.answer_with_result(&result);
                    }
                }
            }
            RelayMessage::Results(_) => {}
        }
    }

    /// Returns whether execution lags, so that arrivals must not wait for the end of a batch.
    pub fn is_lagging(&self) -> bool {
        self.requester.is_lagging()
    }

    fn answer_with_result(&mut self, result: &InputResult) {
        if result.input.device.0 >= self.table.device_count() {
            return;
        }
        let is_executed = is_state_change(result.get_outcome());
        (self.routes).resolve_routes(&result.input, is_executed, |route| {
            self.statistics.relayed_answer_count += 1;
            (self.replies).send_result(result, route.connection, &mut self.output.outboxes);
        });
    }

    /// Emits the requests and results that have accumulated.
    pub(super) fn poll_relay(&mut self, now: Micros) {
        if let Some(state) = &self.state {
            self.responder.add_deferred_requests(now, state);
        }
        let inputs = self.requester.take_requests(now, &self.routes);
        let events = &mut self.output.events;
        if !inputs.is_empty() {
            let request = RelayMessage::Request {
                configuration_number: self.chain.number(),
                inputs,
            };
            let peers = ReplicaId::all().filter(|peer| *peer != self.replies.identity.replica);
            events.extend(peers.map(|peer| ExecutionEvent::Relay(peer, request.clone())));
        }
        events
            .extend((self.responder.take_results(now)).map(|(peer, results)| {
                ExecutionEvent::Relay(peer, RelayMessage::Results(results))
            }));
    }
}
