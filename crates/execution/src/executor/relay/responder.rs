//! The side of a replica that is current: sends the results that a peer has asked for.

use super::REQUEST_LIFETIME_US;
use super::requester::MAX_REQUEST_COUNT;
use crate::state::session::is_state_change;
use crate::{ExecutedBatch, StateMachine};
use foldhash::HashMap;
use vumara_consensus::message::{InputResult, ResultContents};
use vumara_consensus::{Micros, ResultBudget};
use vumara_protocol::{DeviceId, InputHeader, InputVersion, REPLICA_COUNT, ReplicaId, ReplicaMask};

/// The peers that get a device's results. A faulty one can only prolong that.
#[derive(Default)]
struct Subscription {
    peers: ReplicaMask,
    /// The newest requested input, whose execution ends the subscription.
    version: InputVersion,
    expires_at: Micros,
}

#[derive(Default)]
pub(in crate::executor) struct Responder {
    /// The map's iteration order reaches no result.
    subscriptions: HashMap<DeviceId, Subscription>,
    next_sweep_at: Micros,
    unsent: [Vec<InputResult>; REPLICA_COUNT],
    budgets: [ResultBudget; REPLICA_COUNT],
    /// By peer, what it asked for while a batch had the state.
    deferred: [Vec<InputHeader>; REPLICA_COUNT],
}

impl Responder {
    pub(super) fn defer_request(&mut self, peer: ReplicaId, inputs: Vec<InputHeader>) {
        let deferred = &mut self.deferred[peer.index()];
        deferred.extend(inputs.into_iter().take(MAX_REQUEST_COUNT - deferred.len()));
    }

    pub(in crate::executor) fn add_deferred_requests(&mut self, now: Micros, state: &StateMachine) {
        for (peer, inputs) in ReplicaId::all().zip(std::mem::take(&mut self.deferred)) {
            self.add_request(now, peer, &inputs, state);
        }
    }

    pub(super) fn add_request(
        &mut self,
        now: Micros,
        peer: ReplicaId,
        inputs: &[InputHeader],
        state: &StateMachine,
    ) {
        let table = state.table();
        for header in (inputs.iter()).filter(|header| header.device.0 < table.device_count()) {
            let session = table.load_session(header.device);
            if session.is_last_input(header) {
                let budget = &mut self.budgets[peer.index()];
                let result = budget.charge_result(now, || state.get_last_result(&session));
                self.unsent[peer.index()].extend(result);
            } else if !session.is_superseded(header) {
                let subscription = self.subscriptions.entry(header.device).or_default();
                subscription.peers.insert(peer);
                subscription.version = subscription.version.max(header.version());
                subscription.expires_at = now + REQUEST_LIFETIME_US;
            }
        }
    }

    pub(in crate::executor) fn record_batch(&mut self, executed: &ExecutedBatch) {
        if self.subscriptions.is_empty() {
            return;
        }
        for (input, answer) in executed.iter_answers() {
            self.publish_result(input.header, || {
                ResultContents::Answer(answer.clone().into())
            });
        }
        for (input, acknowledgement) in executed.iter_acknowledgements() {
            self.publish_result(input.header, || (&acknowledgement).into());
        }
    }

    #[inline]
    fn publish_result(&mut self, input: InputHeader, get_contents: impl Fn() -> ResultContents) {
        let Some(subscription) = self.subscriptions.get(&input.device) else {
            return;
        };
        let contents = get_contents();
        let result = InputResult { input, contents };
        for peer in subscription.peers.iter() {
            self.unsent[peer.index()].push(result.clone());
        }
        if is_state_change(result.get_outcome()) && input.version() >= subscription.version {
            self.subscriptions.remove(&input.device);
        }
    }

    pub(super) fn take_results(
        &mut self,
        now: Micros,
    ) -> impl Iterator<Item = (ReplicaId, Vec<InputResult>)> {
        if now >= self.next_sweep_at {
            self.next_sweep_at = now + REQUEST_LIFETIME_US;
            (self.subscriptions).retain(|_, subscription| now < subscription.expires_at);
        }
        (ReplicaId::all().zip(&mut self.unsent))
            .filter(|(_, results)| !results.is_empty())
            .map(|(peer, results)| (peer, std::mem::take(results)))
    }
}
