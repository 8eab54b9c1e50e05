//! The device side of `wrong_replies`.
//!
//! Each input is answered falsely as soon as it is read, and again in place of the true answer.
//! Both lies depend only on the input and the true answer, so all colluders sign the same ones. The
//! second is the grant that [`crate::Defect::DoubleGrant`] makes. No variant sends a true notification,
//! and those that are named after notifications leave the answers true.

use std::collections::HashMap;
use std::sync::Arc;

use vumara_authority::{Encoding, Request, RequestRefusal, TrainReply};
use vumara_protocol::frame::{
    Acknowledgement, ExecutedReport, ReplicaFrame, Sealer, write_acknowledgement_group_frame,
    write_answer_frame, write_answer_group_frames,
};
use vumara_protocol::{
    Answer, AnswerTree, DeviceClass, DeviceId, Identity, Input, InputKind, MasterSecret, Outcome,
    SignatureDomain,
};

use crate::FaultSwitch;
use crate::defect::grant_whole_path;
use crate::false_commands::forge_switch_reply;
use crate::false_notifications::{write_flood, write_forgery};
use crate::false_seals::write_false_seals;
use crate::false_statements::split_frame;

/// A client that counted a signer twice would certify this many copies.
const COPY_COUNT: usize = vumara_protocol::MATCH_QUORUM;

/// The consecutive writes that have one kind of false seal.
const WRITES_PER_SEAL_KIND: u64 = 64;

/// What is wrong with the answer that replaces a true one, or with the notifications.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ReplyFault {
    /// It grants the whole path, refuses a request that was granted in whole, or throws a switch.
    #[default]
    Contents,
    /// Its contents are true, so that it completes a quorum, but its signature is invalid.
    InvalidSignatures,
    /// Its contents are true, under a root of its own, so that it costs a signature check.
    UnsharedRoots,
    /// Its contents are false, and its seal is missing, invalid, or names a false nonce or link.
    FalseSeals,
    /// It is true, and no notification follows.
    WithheldNotifications,
    /// It is true. Each input causes a notification with a false height, also for other devices.
    ForgedNotifications,
    /// It is true. Each input causes many notifications with rising heights.
    FloodedNotifications,
}

impl ReplyFault {
    /// The variants by name.
    pub const VARIANTS: &[(&str, Self)] = &[
        ("contents", Self::Contents),
        ("invalid_signatures", Self::InvalidSignatures),
        ("unshared_roots", Self::UnsharedRoots),
        ("false_seals", Self::FalseSeals),
        ("withheld_notifications", Self::WithheldNotifications),
        ("forged_notifications", Self::ForgedNotifications),
        ("flooded_notifications", Self::FloodedNotifications),
    ];

    /// Returns whether only the notifications are wrong.
    pub fn has_true_answers(self) -> bool {
        matches!(
            self,
            Self::WithheldNotifications | Self::ForgedNotifications | Self::FloodedNotifications
        )
    }
}

/// Rewrites what one replica sends to devices, while `switch` is active.
pub struct WrongReplies {
    identity: Identity,
    master_secret: MasterSecret,
    variant: ReplyFault,
    switch: Arc<FaultSwitch>,
    last_requests: HashMap<DeviceId, Input>,
    sealed_write_count: u64,
    read_count: u64,
}

/// Returns `reply` with the whole requested path granted, or else with a refusal.
fn falsify_reply(mut reply: TrainReply, input: Option<&Input>) -> TrainReply {
    match input.map(|input| Request::decode(input.payload())) {
        Some(Ok(Request::Move { path, .. })) if path.len() > reply.authority.len() => {
            grant_whole_path(&mut reply, &path);
        }
        _ => reply.outcome = vumara_authority::Outcome::Refused(RequestRefusal::NotRegistered),
    }
    reply
}

impl WrongReplies {
    /// Creates the behaviour of the replica that has `identity` and `master_secret`.
    pub fn new(
        identity: Identity,
        master_secret: MasterSecret,
        variant: ReplyFault,
        switch: Arc<FaultSwitch>,
    ) -> Self {
        Self {
            identity,
            master_secret,
            variant,
            switch,
            last_requests: HashMap::new(),
            sealed_write_count: 0,
            read_count: 0,
        }
    }

    /// Appends false responses to `inputs`, which have just been authenticated, to `output`.
    pub fn answer_inputs(&mut self, inputs: &[Input], output: &mut Vec<u8>) {
        if !self.switch.is_active() || inputs.is_empty() {
            return;
        }
        let frame_count = match self.variant {
            ReplyFault::WithheldNotifications => 0,
            ReplyFault::ForgedNotifications => write_forgery(self.read_count, inputs, output),
            ReplyFault::FloodedNotifications => write_flood(self.read_count, inputs, output),
            _ => return self.write_early_answers(inputs, output),
        };
        self.read_count += 1;
        self.switch.record_effects(frame_count);
    }

    fn write_early_answers(&mut self, inputs: &[Input], output: &mut Vec<u8>) {
        for input in inputs {
            let header = &input.header;
            let is_open = header.kind == InputKind::Open;
            let acknowledgement = Acknowledgement {
                device: header.device,
                sequence: header.sequence,
                outcome: [Outcome::Executed, Outcome::SessionOpened][usize::from(is_open)],
                session: header.session.saturating_add(is_open.into()),
                height: header.reference_height,
                batch_time_ms: header.reference_height,
            };
            let cluster = &self.identity.cluster;
            let start = output.len();
            if let Some(DeviceClass::Sensor(_)) = cluster.roster.classify_device(header.device) {
                let key = self
                    .master_secret
                    .derive_key(header.device, header.generation);
                acknowledgement.write_frame(output, &key, cluster.epoch, header);
            } else {
                let unregistered = TrainReply {
                    outcome: vumara_authority::Outcome::Described,
                    is_removed: false,
                    stop_order: None,
                    authority: Vec::new(),
                    unconfirmed_mask: 0,
                };
                let answer = Answer {
                    device: header.device,
                    input_digest: input.compute_digest(),
                    outcome: acknowledgement.outcome,
                    session: acknowledgement.session,
                    height: acknowledgement.height,
                    batch_time_ms: acknowledgement.batch_time_ms,
                    decision: match forge_switch_reply(&cluster.roster, input) {
                        Some(reply) => reply.encode(),
                        None => falsify_reply(unregistered, Some(input)).encode(),
                    },
                };
                self.write_answer(&answer, output);
                self.last_requests.insert(header.device, input.clone());
            }
            self.repeat_frame(start, output);
        }
    }

    /// Appends `frames`, which the replica sends, to `output`, without any true notification or,
    /// unless the variant has true answers, any true answer.
    pub fn rewrite_frames(&mut self, mut frames: &[u8], output: &mut Vec<u8>) {
        if !self.switch.is_active() {
            return output.extend_from_slice(frames);
        }
        while let Some(bytes) = split_frame(&mut frames) {
            // No device parses the report of an upgrade.
            let Ok(Some(frame)) = ReplicaFrame::parse(&mut { bytes }) else {
                output.extend_from_slice(bytes);
                continue;
            };
            match frame {
                // The driver seals the result.
                ReplicaFrame::Seal(_) => {}
                ReplicaFrame::Notification(_) | ReplicaFrame::Occupation(_) => {
                    self.switch.record_effects(1)
                }
                _ if self.variant.has_true_answers() => output.extend_from_slice(bytes),
                ReplicaFrame::Acknowledgement(..) => {}
                // It asks for no reports, and either for resends at once or for none.
                ReplicaFrame::Receipt(mut receipt) => {
                    receipt.report_share = 0;
                    receipt.delay_ms = [0, u16::MAX][receipt.timestamp as usize >> 20 & 1];
                    receipt.write_frame(output);
                }
                ReplicaFrame::SessionHint(mut hint) => {
                    hint.session = hint.session.wrapping_add(1);
                    hint.write_frame(output);
                }
                ReplicaFrame::AcknowledgementGroup(frame) => {
                    let reports = frame.decode().expect("the replica encoded this frame");
                    self.write_false_acknowledgements(reports, output);
                }
                ReplicaFrame::AnswerGroup(frame) => {
                    let group = frame.decode().expect("the replica encoded this frame");
                    self.write_false_answers(group.answers, output);
                }
                ReplicaFrame::Answer(frame) => {
                    let (answer, proof) = frame.decode().expect("the replica encoded this frame");
                    let start = output.len();
                    match self.variant {
                        ReplyFault::Contents | ReplyFault::FalseSeals => {
                            self.write_answer(&self.falsify_answer(answer), output)
                        }
                        ReplyFault::InvalidSignatures => {
                            let mut signature = proof.signature;
                            signature.0[40] ^= 1;
                            let path = proof.path.iter();
                            write_answer_frame(output, &answer, proof.replica, &signature, path);
                        }
                        _ => self.write_answer(&answer, output),
                    }
                    self.repeat_frame(start, output);
                }
                _ => output.extend_from_slice(bytes),
            }
        }
    }

    /// Replaces the true seals in `output[start..]`. `sealing` is the sealer and the configuration
    /// number that made them.
    pub fn rewrite_seals(&mut self, sealing: (Sealer, u32), output: &mut Vec<u8>, start: usize) {
        if self.variant == ReplyFault::FalseSeals && self.switch.is_active() && start < output.len()
        {
            let kind_index = self.sealed_write_count / WRITES_PER_SEAL_KIND;
            self.sealed_write_count += 1;
            write_false_seals(kind_index, sealing, &output.split_off(start), output);
        }
    }

    /// Names another height under a valid sum, or the true one under a sum that lacks a tag.
    fn write_false_acknowledgements(&self, mut reports: Vec<ExecutedReport>, output: &mut Vec<u8>) {
        let is_sum_valid = self.variant != ReplyFault::InvalidSignatures;
        (reports.iter_mut()).for_each(|report| report.height += u64::from(is_sum_valid));
        let tags = reports.iter().skip((!is_sum_valid).into()).map(|report| {
            let (header, epoch) = (&report.header, self.identity.cluster.epoch);
            let key = self
                .master_secret
                .derive_key(header.device, header.generation);
            report.to_acknowledgement().compute_tag(&key, epoch, header)
        });
        let start = output.len();
        write_acknowledgement_group_frame(output, &reports, tags.sum());
        self.repeat_frame(start, output);
    }

    /// Signs the group under a root of its own. With [`ReplyFault::Contents`] every answer is false.
    fn write_false_answers(&self, mut answers: Vec<Answer>, output: &mut Vec<u8>) {
        if matches!(self.variant, ReplyFault::Contents | ReplyFault::FalseSeals) {
            answers = Vec::from_iter(
                answers
                    .into_iter()
                    .map(|answer| self.falsify_answer(answer)),
            );
        }
        let tree = AnswerTree::new(answers.iter().map(Answer::compute_leaf).collect());
        let tree = tree.expect("a group is not empty");
        let mut signature = (self.identity).sign_payload(SignatureDomain::AnswerRoot, &tree.root());
        signature.0[40] ^= u8::from(self.variant == ReplyFault::InvalidSignatures);
        let (start, leaf_indexes) = (output.len(), Vec::from_iter(0..answers.len()));
        let replica = self.identity.replica;
        write_answer_group_frames(output, &answers, &tree, &leaf_indexes, replica, &signature);
        self.repeat_frame(start, output);
    }

    fn falsify_answer(&self, mut answer: Answer) -> Answer {
        let input = self.last_requests.get(&answer.device);
        let switch_reply =
            input.and_then(|it| forge_switch_reply(&self.identity.cluster.roster, it));
        match (switch_reply, TrainReply::decode(&answer.decision)) {
            (Some(reply), _) => answer.decision = reply.encode(),
            (None, Ok(reply)) => answer.decision = falsify_reply(reply, input).encode(),
            (None, Err(_)) => answer.height += 1,
        }
        answer
    }

    fn write_answer(&self, answer: &Answer, output: &mut Vec<u8>) {
        let root = answer.compute_leaf();
        let signature = (self.identity).sign_payload(SignatureDomain::AnswerRoot, &root);
        write_answer_frame(output, answer, self.identity.replica, &signature, [].iter());
    }

    fn repeat_frame(&self, start: usize, output: &mut Vec<u8>) {
        let end = output.len();
        (1..COPY_COUNT).for_each(|_| output.extend_from_within(start..end));
        self.switch.record_effects(1);
    }
}
