//! Signs answers, and sorts them by device thread.

use super::routes::Routes;
use crate::handoff::{OutgoingAcknowledgement, OutgoingAnswers, SignedTree};
use crate::state::session::{Session, is_state_change};
use crate::state::table::DeviceTable;
use crate::{Arrival, ConnectionId, ExecutedBatch, Outbox, StateMachine};
use std::collections::BTreeMap;
use std::sync::Arc;
use vumara_consensus::Micros;
use vumara_consensus::message::{InputResult, ResultContents};
use vumara_protocol::prefetch::{iter_prefetched, prefetch_value};
use vumara_protocol::{Answer, AnswerTree, DeviceId, Identity, SignatureDomain};

/// The shortest time between two signatures on stored answers.
pub const RESIGN_INTERVAL_US: Micros = 2_000;
/// The most stored answers under one root. Hashing them takes about 1 ms.
const MAX_RESIGNED_ANSWERS: usize = 2_048;

pub(super) struct Replies {
    pub(super) identity: Identity,
    /// Stored answers that wait for a fresh root. A device has at most one per connection.
    resends: BTreeMap<(DeviceId, ConnectionId), Arc<Answer>>,
    /// The key after which the next group starts, so that a long queue starves no device.
    last_resent: Option<(DeviceId, ConnectionId)>,
    next_resign_time: Micros,
    pub(super) signature_count: u64,
    pub(super) stored_answer_count: u64,
}

impl Replies {
    pub(super) fn new(identity: Identity) -> Self {
        Self {
            identity,
            resends: BTreeMap::new(),
            last_resent: None,
            next_resign_time: 0,
            signature_count: 0,
            stored_answer_count: 0,
        }
    }

    /// Answers the inputs of `executed` that have a route. `tree` covers its signed answers.
    pub(super) fn answer_batch(
        &mut self,
        executed: ExecutedBatch,
        tree: Option<AnswerTree>,
        table: &DeviceTable,
        routes: &mut Routes,
        outboxes: &mut [Outbox],
    ) {
        let get_header = |input_index: u32| *executed.inputs.get_header(input_index as usize);
        let verdicts = executed.sensor_verdicts.iter();
        for verdict in table.iter_prefetched(verdicts, |item| get_header(item.input_index).device) {
            let header = get_header(verdict.input_index);
            routes.resolve_routes(
                &header,
                is_state_change(verdict.outcome),
                |&Arrival { connection, .. }| {
                    let acknowledgement = OutgoingAcknowledgement {
                        arrival: Arrival { header, connection },
                        outcome: verdict.outcome,
                        session: verdict.session,
                        height: executed.batch.height,
                        batch_time_ms: executed.batch.time_ms,
                    };
                    (outboxes[connection.thread_index()].acknowledgements).push(acknowledgement);
                },
            );
        }
        let mut deliveries = Vec::with_capacity(executed.answers.len());
        let answers = iter_prefetched(executed.iter_answers(), |(input, answer)| {
            table.prefetch_record(input.header.device);
            prefetch_value(&answer.outcome);
        });
        for (leaf_index, (input, answer)) in answers.enumerate() {
            routes.resolve_routes(
                &input.header,
                is_state_change(answer.outcome),
                |&Arrival { connection, .. }| {
                    deliveries.push((connection, leaf_index));
                },
            );
        }
        if let Some(tree) = tree.filter(|_| !deliveries.is_empty()) {
            self.sign_tree(executed.answers, tree, &deliveries, outboxes);
        }
    }

    /// Repeats the answer to the last input of `session`, with its original height.
    pub(super) fn answer_from_state(
        &mut self,
        state: &StateMachine,
        session: &Session,
        connection: ConnectionId,
        outboxes: &mut [Outbox],
    ) {
        self.stored_answer_count += 1;
        self.send_result(&state.get_last_result(session), connection, outboxes);
    }

    /// Answers `connection` outside the tree of a batch.
    pub(super) fn send_result(
        &mut self,
        result: &InputResult,
        connection: ConnectionId,
        outboxes: &mut [Outbox],
    ) {
        let header = result.input;
        match result.contents {
            ResultContents::Answer(ref answer) => {
                (self.resends).insert((header.device, connection), answer.clone());
            }
            ResultContents::Acknowledgement {
                outcome,
                session,
                height,
                batch_time_ms,
            } => (outboxes[connection.thread_index()].acknowledgements).push(
                OutgoingAcknowledgement {
                    arrival: Arrival { header, connection },
                    outcome,
                    session,
                    height,
                    batch_time_ms,
                },
            ),
        }
    }

    pub(super) fn next_deadline(&self) -> Option<Micros> {
        (!self.resends.is_empty()).then_some(self.next_resign_time)
    }

    pub(super) fn discard_resends(&mut self) {
        self.resends.clear();
    }

    /// Signs one group of stored answers, if one is due.
    pub(super) fn sign_resends(&mut self, now: Micros, outboxes: &mut [Outbox]) {
        if self.next_deadline().is_none_or(|deadline| now < deadline) {
            return;
        }
        self.next_resign_time = now.saturating_add(RESIGN_INTERVAL_US);
        let (mut answers, mut deliveries) = (Vec::new(), Vec::new());
        while answers.len() < MAX_RESIGNED_ANSWERS {
            let next = (self.last_resent).and_then(|key| self.resends.range(key..).next());
            let Some((&key, _)) = next.or(self.resends.first_key_value()) else {
                break;
            };
            deliveries.push((key.1, answers.len()));
            answers.extend(self.resends.remove(&key));
            self.last_resent = Some(key);
        }
        if let Some(tree) = AnswerTree::new(Answer::compute_leaves(&answers)) {
            self.sign_tree(answers, tree, &deliveries, outboxes);
        }
    }

    fn sign_tree(
        &mut self,
        answers: Vec<Arc<Answer>>,
        tree: AnswerTree,
        deliveries: &[(ConnectionId, usize)],
        outboxes: &mut [Outbox],
    ) {
        self.signature_count += 1;
        let signed_tree = Arc::new(SignedTree {
            signature: (self.identity).sign_payload(SignatureDomain::AnswerRoot, &tree.root()),
            answers,
            tree,
        });
        for (thread_index, outbox) in outboxes.iter_mut().enumerate() {
            let deliveries: Vec<_> = (deliveries.iter().copied())
                .filter(|(connection, _)| connection.thread_index() == thread_index)
                .collect();
            if !deliveries.is_empty() {
                outbox.answers.push(OutgoingAnswers {
                    signed_tree: signed_tree.clone(),
                    deliveries,
                });
            }
        }
    }
}
