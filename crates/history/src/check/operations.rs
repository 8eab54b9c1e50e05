//! Pairs one device's inputs with their answers.

use super::report::{Reception, Subject};
use super::{Context, Promise};
use crate::history::LoadedStream;
use crate::{AcknowledgementEvent, Event, Micros};
use vumara_protocol::{
    Answer, DeviceClass, DeviceId, Input, InputHeader, InputKind, InputVersion, Outcome,
};

/// How an answer names its input: by digest, or for a sensor by version and nonce.
type InputKey = [u64; 4];

fn create_sensor_key((generation, session, sequence): InputVersion, nonce: u64) -> InputKey {
    [generation.into(), session.into(), sequence.into(), nonce]
}

fn create_digest_key(digest: &[u8; 32]) -> InputKey {
    std::array::from_fn(|index| u64::from_le_bytes(digest.as_chunks().0[index]))
}

impl Reception {
    /// Returns `None` for an input.
    pub fn from_event(event: &Event<'_>) -> Option<Self> {
        match event {
            Event::Input { .. } => None,
            Event::Acknowledgement(event) => Some(event.into()),
            Event::Certificate {
                certificate,
                received_us,
            } => Some(Self::from_answer(&certificate.answer, *received_us)),
        }
    }

    pub fn from_answer(answer: &Answer, received_us: Micros) -> Self {
        Self {
            height: answer.height,
            batch_time_ms: answer.batch_time_ms,
            received_us,
        }
    }
}

impl From<&AcknowledgementEvent> for Reception {
    fn from(event: &AcknowledgementEvent) -> Self {
        Self {
            height: event.height,
            batch_time_ms: event.batch_time_ms,
            received_us: event.received_us,
        }
    }
}

/// An acknowledgement or a certified answer.
pub(super) struct Response {
    pub outcome: Outcome,
    pub session: u32,
    pub reception: Reception,
    pub decision: Box<[u8]>,
}

impl Response {
    /// Whether the input changed the state. A failed open may be executed again.
    pub fn is_effective(&self) -> bool {
        matches!(self.outcome, Outcome::Executed | Outcome::SessionOpened)
    }

    fn get_contents(&self) -> (Outcome, u32, u64, &[u8]) {
        (
            self.outcome,
            self.session,
            self.reception.height,
            &self.decision,
        )
    }
}

/// An input and its answer.
pub(super) struct Operation {
    pub input: Input,
    pub scheduled_us: Micros,
    pub sent_us: Micros,
    /// The send time minus the stream's clock uncertainty.
    pub earliest_sent_us: Micros,
    /// The send time plus that uncertainty.
    pub latest_sent_us: Micros,
    /// When its client stopped waiting for answers.
    pub stream_end_us: Micros,
    /// Whether it is of an earlier epoch, whose lineage has its wait.
    pub is_inherited: bool,
    pub response: Option<Response>,
}

impl Operation {
    pub fn get_subject(&self) -> Subject {
        let header = &self.input.header;
        Subject {
            device: header.device,
            input: Some((header.session, header.sequence, self.sent_us)),
            reception: self.response.as_ref().map(|response| response.reception),
        }
    }

    /// Keeps the earliest of equal answers, and the effective one of unequal answers to an open.
    fn add_response(&mut self, context: &Context<'_>, mut response: Response) {
        if let Some(first) = &self.response {
            let are_both_effective = first.is_effective() && response.is_effective();
            if are_both_effective && first.get_contents() != response.get_contents() {
                let Reception {
                    height,
                    received_us,
                    ..
                } = response.reception;
                let reason = format!(
                    "the input got a different answer at height={height} received_us={received_us}"
                );
                return context.report_violation(Promise::Durability, &self.get_subject(), reason);
            }
            if first.get_contents() == response.get_contents() {
                let first_us = first.reception.received_us;
                response.reception.received_us = response.reception.received_us.min(first_us);
            } else if !response.is_effective() {
                return;
            }
        }
        self.response = Some(response);
    }
}

/// The events of one device.
#[derive(Default)]
pub(super) struct DeviceEvents {
    operations: Vec<Operation>,
    responses: Vec<(InputKey, Response)>,
}

impl DeviceEvents {
    pub fn add_event(&mut self, stream: &LoadedStream, event: Event<'_>) {
        match event {
            Event::Input {
                header,
                payload,
                scheduled_us,
                sent_us,
            } => self.operations.push(Operation {
                input: Input::new(header, payload),
                scheduled_us,
                sent_us,
                earliest_sent_us: sent_us.saturating_sub(stream.clock_uncertainty_us),
                latest_sent_us: sent_us.saturating_add(stream.clock_uncertainty_us),
                stream_end_us: stream.end_us,
                is_inherited: stream.cutoff.is_some(),
                response: None,
            }),
            Event::Acknowledgement(event) => {
                let response = Response {
                    outcome: event.outcome,
                    session: event.session,
                    reception: Reception::from(&event),
                    decision: Box::default(),
                };
                (self.responses).push((create_sensor_key(event.version, event.nonce), response));
            }
            Event::Certificate {
                certificate,
                received_us,
            } => {
                let answer = &certificate.answer;
                let response = Response {
                    outcome: answer.outcome,
                    session: answer.session,
                    reception: Reception::from_answer(answer, received_us),
                    decision: answer.decision[..].into(),
                };
                (self.responses).push((create_digest_key(&answer.input_digest.0), response));
            }
        }
    }

    /// Returns the distinct inputs with their answers, in the order in which they were sent.
    pub fn join(self, context: &Context<'_>, device: DeviceId) -> Vec<Operation> {
        let Self {
            mut operations,
            responses,
        } = self;
        let is_sensor = matches!(
            context.header.roster.classify_device(device),
            Some(DeviceClass::Sensor(_))
        );
        let compute_key = |input: &Input| {
            let InputHeader {
                kind,
                reference_height,
                ..
            } = input.header;
            match (is_sensor, kind) {
                (true, InputKind::Open) => {
                    create_sensor_key(input.header.version(), reference_height)
                }
                (true, _) => create_sensor_key(input.header.version(), 0),
                (false, _) => create_digest_key(&input.compute_digest().0),
            }
        };
        operations.sort_by_key(|operation| operation.sent_us);
        let keys = operations.iter().map(|it| compute_key(&it.input));
        let mut keys: Vec<_> = keys.zip(0..).collect();
        keys.sort_unstable();
        let mut is_distinct = vec![true; operations.len()];
        keys.dedup_by(|(key, index), (first_key, first_index): &mut (_, usize)| {
            let is_copy =
                key == first_key && operations[*index].input == operations[*first_index].input;
            is_distinct[*index] = !is_copy;
            is_copy
        });
        for (key, response) in responses {
            match keys.get(keys.partition_point(|(other, _)| *other < key)) {
                Some((other, index)) if *other == key => {
                    operations[*index].add_response(context, response);
                }
                _ => {
                    let subject = Subject::from_reception(device, response.reception);
                    let reason = "the answer names no input that the device sent";
                    context.report_violation(Promise::Certificate, &subject, reason);
                }
            }
        }
        let mut is_distinct = is_distinct.into_iter();
        operations.retain(|_| is_distinct.next() == Some(true));
        operations
    }
}
