//! One device connection: reassembles frames, authenticates inputs and buffers output.

use super::rate_limit::RateLimiter;
use super::receive_context::ReceiveContext;
use super::seals::SealState;
use super::senders::Sender;
use crate::{Arrival, ConnectionId, ShownCertificate};
use arrayvec::ArrayVec;
use vumara_authority::{Command, ControllerPayload, DispatcherId, Encoding, Request};
use vumara_change::{ClusterCommand, is_cluster_payload};
use vumara_consensus::Micros;
use vumara_protocol::frame::{
    DeviceFrame, ExecutedReport, Grouping, InputGroupFrame, PONG_FRAME, RecoveryRequest,
    Subscription, UnverifiedInput, sum_input_tags,
};
use vumara_protocol::{
    Challenge, DecodeError, DeviceClass, DeviceId, INPUT_HEADER_BYTES, InputError, InputKind,
    InputRef, TAG_BATCH_LENGTH,
};

/// The buffers that an idle connection keeps before its first valid input.
pub(super) const IDLE_BUFFER_BYTES: usize = 1 << 10;
/// Before its first valid input, a connection with this many unsent bytes gets no more links or statements.
const MAX_UNAUTHENTICATED_OUTPUT_BYTES: usize = 8 << 10;

/// Why a connection must be closed.
#[derive(Debug, thiserror::Error)]
pub enum ConnectionError {
    /// A frame is malformed or oversized.
    #[error("invalid frame: {0}")]
    InvalidFrame(#[from] DecodeError),
    /// An input's tag is wrong.
    #[error("the tag is not valid for device={device} and generation={generation}")]
    InvalidTag {
        /// The device that the input names.
        device: DeviceId,
        /// The key generation that the input names.
        generation: u16,
    },
    /// The tag sum of a group is wrong.
    #[error("the tag sum is not valid for a group of input_count={0}")]
    InvalidTagSum(usize),
    /// An input's header is not allowed.
    #[error("invalid input: {0}")]
    InvalidInput(#[from] InputError),
    /// A request or command cannot be decoded.
    #[error("invalid payload from device={0}: {1}")]
    InvalidPayload(DeviceId, vumara_authority::DecodeError),
    /// A certificate follows no `HistoryFrame`, or another certificate.
    #[error("a certificate was not requested")]
    UnrequestedCertificate,
    /// The connection was closed earlier.
    #[error("the connection is closed")]
    Closed,
}

pub(super) struct Connection {
    pub(super) id: ConnectionId,
    challenge: Challenge,
    /// The first two distinct senders of valid inputs.
    pub(super) first_senders: ArrayVec<Sender, 2>,
    /// The identifier is in the endpoint's list of connections with new output.
    pub(super) is_listed: bool,
    pub(super) limiter: RateLimiter,
    pub(super) grouping: Grouping,
    pub(super) subscription: Subscription,
    /// The newest request, until a statement answers it.
    pub(super) recovery_request: Option<RecoveryRequest>,
    pub(super) seals: SealState,
    /// The sender that may show one certificate, from the `HistoryFrame` until it has.
    certificate_sender: Option<DeviceId>,
    /// The answers that wait for `next_write_us`: those in `held_reports`, and some in `output`.
    pub(super) held_count: usize,
    /// Executed reports, whose acknowledgements will form groups.
    pub(super) held_reports: Vec<ExecutedReport>,
    pub(super) next_write_us: Micros,
    /// The start of an incomplete frame.
    partial_frame: Vec<u8>,
    pub(super) output: Vec<u8>,
    /// The prefix of `output` that the driver has sent.
    sent_byte_count: usize,
}

impl Connection {
    pub(super) fn new(id: ConnectionId, challenge: Challenge, sampling_seed: u64) -> Self {
        Self {
            id,
            challenge,
            first_senders: ArrayVec::new(),
            is_listed: false,
            limiter: RateLimiter::new(sampling_seed),
            grouping: Grouping::default(),
            subscription: Subscription::default(),
            recovery_request: None,
            seals: SealState::default(),
            certificate_sender: None,
            held_reports: Vec::new(),
            held_count: 0,
            next_write_us: 0,
            partial_frame: Vec::new(),
            output: Vec::new(),
            sent_byte_count: 0,
        }
    }

    pub(super) fn handle_bytes(
        &mut self,
        mut bytes: &[u8],
        context: &mut ReceiveContext<'_>,
    ) -> Result<(), ConnectionError> {
        // Only the frame that spans two reads is copied.
        while !self.partial_frame.is_empty() && !bytes.is_empty() {
            let mut frame = std::mem::take(&mut self.partial_frame);
            let length_field = frame.first_chunk().copied().map_or(0, u16::from_le_bytes);
            let missing_count = 2 + usize::from(length_field) - frame.len();
            let (head, tail) = bytes.split_at(missing_count.min(bytes.len()));
            frame.extend_from_slice(head);
            bytes = tail;
            if self.handle_frames(&frame, context)?.is_empty() {
                frame.clear();
            }
            self.partial_frame = frame;
        }
        let remainder = self.handle_frames(bytes, context)?;
        self.partial_frame.extend_from_slice(remainder);
        Ok(())
    }

    /// Handles every complete frame, and returns the remaining bytes.
    fn handle_frames<'a>(
        &mut self,
        mut bytes: &'a [u8],
        context: &mut ReceiveContext<'_>,
    ) -> Result<&'a [u8], ConnectionError> {
        let mut inputs = ArrayVec::<_, TAG_BATCH_LENGTH>::new();
        loop {
            let frame = DeviceFrame::parse(&mut bytes);
            if let Ok(Some(DeviceFrame::Input(input))) = frame {
                inputs.push(input);
                if !inputs.is_full() {
                    continue;
                }
            }
            if !inputs.is_empty() {
                self.handle_inputs(&inputs, context)?;
                inputs.clear();
            }
            match frame? {
                None => return Ok(bytes),
                Some(DeviceFrame::Input(_)) => {}
                Some(DeviceFrame::InputGroup(group)) => self.handle_group(&group, context)?,
                Some(DeviceFrame::Grouping(grouping)) => {
                    if self.limiter.admit_ping() {
                        self.grouping = grouping;
                    }
                }
                Some(DeviceFrame::Subscribe(subscription)) => {
                    self.limiter.admit_ping();
                    self.subscription = subscription;
                }
                Some(DeviceFrame::LinkRequest(first_number)) => {
                    if self.admit_public_request()
                        && let Some(output) = self.reserve_output()
                    {
                        context.link_frames.write_response(first_number, output);
                    }
                }
                Some(DeviceFrame::RecoveryRequest(request)) => {
                    if self.admit_public_request() && self.reserve_output().is_some() {
                        self.recovery_request = Some(request);
                        if self.answer_recovery_request(context.statements) {
                            self.limiter.pause_near_ping_limit();
                        }
                    }
                }
                Some(DeviceFrame::UpgradeRequest) => {
                    if self.admit_public_request()
                        && let Some(output) = self.reserve_output()
                    {
                        context.upgrade_report.write_frame(output);
                    }
                }
                Some(DeviceFrame::KeyRequest(request)) => {
                    if self.limiter.admit_key_request(request.iter_names().count())
                        && context.has_inherited_links()
                        && let Some(output) = self.reserve_output()
                    {
                        (context.verifier).write_key_response(context.identity, &request, output);
                    }
                }
                Some(DeviceFrame::Certificate(frame)) => match self.certificate_sender.take() {
                    Some(device) => (context.fork_detector)
                        .add_certificate(ShownCertificate::Answer(device, frame.decode()?)),
                    None => return Err(ConnectionError::UnrequestedCertificate),
                },
                Some(DeviceFrame::Ping) => {
                    if self.limiter.admit_ping() && self.reserve_output().is_some() {
                        let link_count = context.link_frames.count_links();
                        (self.seals).write_frames(link_count, &PONG_FRAME, &mut self.output);
                    }
                }
                Some(DeviceFrame::ReceiptRequest(timestamp)) => {
                    if self.limiter.admit_ping() && self.reserve_output().is_some() {
                        let (link_count, frame) =
                            (context.link_frames.count_links(), &mut Vec::new());
                        context.create_receipt(timestamp).write_frame(frame);
                        (self.seals).write_frames(link_count, frame, &mut self.output);
                    }
                }
                Some(DeviceFrame::Nonce(frame)) => {
                    if self.limiter.admit_ping() {
                        (self.seals).handle_nonce(
                            &frame,
                            self.challenge,
                            &context.verifier.secrets,
                        );
                    }
                }
            }
        }
    }

    /// Counts a request that needs no key, and returns whether it may be answered.
    fn admit_public_request(&mut self) -> bool {
        self.limiter.admit_ping()
            && (!self.first_senders.is_empty()
                || self.get_output().len() < MAX_UNAUTHENTICATED_OUTPUT_BYTES)
    }

    fn handle_inputs(
        &mut self,
        inputs: &[UnverifiedInput<'_>],
        context: &mut ReceiveContext<'_>,
    ) -> Result<(), ConnectionError> {
        let secret = &context.verifier.secrets;
        let results = UnverifiedInput::verify_tags(inputs, secret, self.challenge);
        for (result, unverified) in results.zip(inputs) {
            match result {
                Some(input) => self.accept_input(input, context)?,
                None => {
                    let InputRef { header, payload } = unverified.get_input();
                    let (device, generation) = (header.device, header.generation);
                    let error = ConnectionError::InvalidTag { device, generation };
                    self.reject_frame(error, payload.len(), context)?;
                }
            }
        }
        Ok(())
    }

    /// Handles a wrong tag. A correct device uses the key of a replaced master secret until it has
    /// the link, so a replica with a new secret keeps the connection on which it will be requested.
    #[cold]
    fn reject_frame(
        &mut self,
        error: ConnectionError,
        payload_bytes: usize,
        context: &mut ReceiveContext<'_>,
    ) -> Result<(), ConnectionError> {
        if context.verifier.key_table.is_empty() {
            return Err(error);
        }
        self.limiter.charge_frame(payload_bytes);
        context.statistics.dropped_input_count += 1;
        Ok(())
    }

    fn handle_group(
        &mut self,
        group: &InputGroupFrame<'_>,
        context: &mut ReceiveContext<'_>,
    ) -> Result<(), ConnectionError> {
        let mut inputs = std::mem::take(context.group_buffer);
        group.decode_into(&mut inputs)?;
        let secret = &context.verifier.secrets;
        if sum_input_tags(&inputs, secret, self.challenge) == group.tag_sum {
            (inputs.iter()).try_for_each(|input| self.accept_input(input, context))?;
        } else {
            let error = ConnectionError::InvalidTagSum(inputs.len());
            self.reject_frame(error, inputs.len() * INPUT_HEADER_BYTES, context)?;
        }
        *context.group_buffer = inputs;
        Ok(())
    }

    /// Validates an authenticated input, and passes it on if it is within the rate limit.
    #[inline]
    fn accept_input(
        &mut self,
        input: InputRef<'_>,
        context: &mut ReceiveContext<'_>,
    ) -> Result<(), ConnectionError> {
        let header = &input.header;
        let class = match input.validate(&context.verifier.roster) {
            // This replica may not have executed the change that adds the device, which resends.
            Err(InputError::UnknownDevice(_)) => {
                self.limiter.admit_input(header, input.payload.len());
                context.statistics.dropped_input_count += 1;
                return Ok(());
            }
            result => result?,
        };
        // Execution would ignore it, but it would compete with dispatchers' commands until then.
        if let (InputKind::Command, DeviceClass::Dispatcher(index)) = (header.kind, class)
            && (context.verifier.controllers.find_block(DispatcherId(index))).is_some()
        {
            return Err(InputError::WrongKind(header.device, header.kind).into());
        }
        let decoded = match header.kind {
            InputKind::Open | InputKind::Report => Ok(()),
            InputKind::Request if matches!(class, DeviceClass::Dispatcher(_)) => {
                ControllerPayload::decode(input.payload).map(drop)
            }
            InputKind::Request => Request::decode(input.payload).map(drop),
            InputKind::Command if is_cluster_payload(input.payload) => {
                ClusterCommand::decode(input.payload).map(drop)
            }
            InputKind::Command => Command::decode(input.payload).map(drop),
        };
        decoded.map_err(|error| ConnectionError::InvalidPayload(header.device, error))?;
        let sender = (header.device, header.generation);
        let is_new_sender = !self.first_senders.is_full() && !self.first_senders.contains(&sender);
        if is_new_sender {
            self.add_sender(sender, context);
        }
        // A suspended connection passes one input, so that a gateway that delays a device's
        // inputs on earlier connections cannot suppress the input on its new one.
        if !self.limiter.admit_input(header, input.payload.len()) && !is_new_sender {
            context.statistics.dropped_input_count += 1;
            return Ok(());
        }
        if context.received.is_shedding && header.is_unchanged_report() {
            context.statistics.shed_input_count += 1;
            return Ok(());
        }
        context.statistics.accepted_input_count += 1;
        context.received.arrivals.push(Arrival {
            header: *header,
            connection: self.id,
        });
        context.received.inputs.push(input);
        Ok(())
    }

    #[cold]
    fn add_sender(&mut self, sender: Sender, context: &mut ReceiveContext<'_>) {
        if context.senders.add_connection(sender, self.id, context.now) {
            self.limiter.is_suspended = false;
        } else if self.first_senders.is_empty() {
            self.limiter.is_suspended = true;
        }
        if self.first_senders.is_empty() && self.subscription.has_history {
            self.certificate_sender = Some(sender.0);
            self.seals.pending_history =
                Some(context.fork_detector.create_history_frame(context.now));
        }
        self.first_senders.push(sender);
    }

    /// Counts `answer_count` more held answers, and returns whether they are the first.
    #[inline]
    pub(super) fn hold_answers(&mut self, answer_count: usize) -> bool {
        self.held_count += answer_count;
        self.held_count == answer_count
    }

    /// Returns the buffer to append one frame to, or `None` if the device reads too slowly.
    #[inline]
    pub(super) fn reserve_output(&mut self) -> Option<&mut Vec<u8>> {
        (self.get_output().len() < self.limiter.get_output_limit()).then_some(&mut self.output)
    }

    #[inline]
    pub(super) fn get_output(&self) -> &[u8] {
        &self.output[self.sent_byte_count..]
    }

    /// Returns the bytes that the buffers occupy.
    pub(super) fn get_capacity(&self) -> usize {
        self.partial_frame.capacity() + self.output.capacity()
    }

    pub(super) fn consume_output(&mut self, byte_count: usize) {
        self.sent_byte_count = (self.sent_byte_count + byte_count).min(self.output.len());
        // Compacting only when half is sent moves each byte at most once on average.
        if self.sent_byte_count * 2 >= self.output.len() {
            self.output.drain(..self.sent_byte_count);
            self.sent_byte_count = 0;
            if self.first_senders.is_empty() {
                self.output.shrink_to(IDLE_BUFFER_BYTES / 2);
            }
        }
    }
}
