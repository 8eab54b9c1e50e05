//! The promises about real time, judged by the virtual clock and by no height or batch time.

use crate::world::World;
use crate::{Check, Effect, MILLISECOND, Micros, SECOND};
use std::collections::HashMap;
use vumara_authority::{
    BlockId, Command, CommandReply, DecodeError, Detection, Encoding, Outcome, TrainReply,
};
use vumara_change::{ClusterCommand, ClusterReply};
use vumara_protocol::{
    Answer, DeviceClass, DeviceId, Digest, Input, InputKind, InputList,
    REPORT_CLEAR_AFTER_OCCUPIED, REPORT_STATE_MASK,
};

/// What a window of up to 10 s may be extended by: 2 s for the lead of logical time, 1 s between two samples of
/// a clock, and 3 s until an owner states a stall.
const MAX_WINDOW_EXTENSION_US: Micros = 6 * SECOND;

#[derive(Default)]
pub(crate) struct TimeOracle {
    /// Each input, with the time of a report's observation or of any other's first transmission.
    inputs: HashMap<Digest, (Input, Micros)>,
    /// Per sensor: the height and the observation time of each clear report in a final batch.
    clear_reports: HashMap<DeviceId, Vec<(u64, Micros)>>,
    /// When each height was first passed to execution.
    final_times: HashMap<u64, Micros>,
    /// The height and the digest of each command in a final batch.
    final_commands: Vec<(u64, Digest)>,
    /// When each command first reached a correct replica.
    arrival_times: HashMap<Digest, Micros>,
}

impl TimeOracle {
    pub(crate) fn record_input(&mut self, input: &Input, time: Micros) {
        self.inputs
            .insert(input.compute_digest(), (input.clone(), time));
    }

    pub(crate) fn record_arrivals(&mut self, now: Micros, inputs: &InputList) {
        for input in inputs
            .iter()
            .filter(|it| it.header.kind == InputKind::Command)
        {
            let digest = Input::from(input).compute_digest();
            self.arrival_times.entry(digest).or_insert(now);
        }
    }

    pub(crate) fn record_final_batch(&mut self, now: Micros, height: u64, inputs: &[Input]) {
        self.final_times.insert(height, now);
        let commands = inputs
            .iter()
            .filter(|it| it.header.kind == InputKind::Command);
        (self.final_commands).extend(commands.map(|input| (height, input.compute_digest())));
        for input in inputs
            .iter()
            .filter(|input| input.header.kind == InputKind::Report)
        {
            if let 0 | REPORT_CLEAR_AFTER_OCCUPIED = input.header.value & REPORT_STATE_MASK
                && let Some((_, observed_at)) = self.inputs.get(&input.compute_digest())
            {
                let reports = self.clear_reports.entry(input.header.device).or_default();
                reports.push((height, *observed_at));
            }
        }
    }
}

fn decode_without_serial(payload: &[u8]) -> Result<Command, DecodeError> {
    Command::decode(payload).map(|command| command.split_serial().0.clone())
}

/// Returns whether `answer` shows that `input` has completed a command of two dispatchers.
fn is_confirmation(input: &Input, answer: &Answer) -> bool {
    let (payload, decision) = (input.payload(), &answer.decision);
    matches!(
        (
            decode_without_serial(payload),
            CommandReply::decode(decision)
        ),
        (
            Ok(Command::CompleteRemoval { .. }),
            Ok(CommandReply::Applied)
        )
    ) || matches!(
        (
            ClusterCommand::decode(payload),
            ClusterReply::decode(decision)
        ),
        (
            Ok(ClusterCommand::ProposeChange { .. } | ClusterCommand::ProposeCheckedChange { .. }),
            Ok(ClusterReply::Pending { .. } | ClusterReply::Current { .. })
        )
    )
}

impl World {
    fn check_confirmations(&mut self, oracle: &TimeOracle, answers: &[Answer]) {
        let window_us = self.config.confirmation_window_ms * MILLISECOND;
        let max_age_us = window_us.max(window_us.min(10 * SECOND) + MAX_WINDOW_EXTENSION_US);
        for answer in answers {
            if let Some(&arrived_at) = oracle.arrival_times.get(&answer.input_digest)
                && let Some((input, _)) = oracle.inputs.get(&answer.input_digest)
                && is_confirmation(input, answer)
            {
                self.count_effect(Effect::Confirmation);
                let proposed_at = (oracle.final_commands.iter())
                    .filter(|(height, _)| *height <= answer.height)
                    .filter_map(|(_, digest)| oracle.inputs.get(digest))
                    .filter(|(other, _)| {
                        other.header.device != input.header.device
                            && other.payload() == input.payload()
                    })
                    .map(|(_, sent_at)| *sent_at)
                    .max();
                if proposed_at.is_none_or(|time| time + max_age_us < arrived_at) {
                    let message = format!(
                        "a command with arrived_at={arrived_at} confirms one with proposed_at={proposed_at:?} at height={}",
                        answer.height
                    );
                    self.add_violation(Check::ConfirmationWindow, message);
                }
            }
        }
    }

    /// Checks the certified `answers` of the whole run.
    pub(crate) fn check_real_times(&mut self, answers: &[Answer]) {
        let oracle = std::mem::take(&mut self.time);
        self.check_confirmations(&oracle, answers);
        let (roster, layout) = (
            self.operator.chain.current().roster,
            self.operator.layout.clone(),
        );
        let parameters = self.deployment.configuration.parameters;
        let (mut shown_clear, mut renewals, mut removals) = (Vec::new(), Vec::new(), Vec::new());
        for answer in answers {
            let Some((input, sent_at)) = oracle.inputs.get(&answer.input_digest) else {
                continue;
            };
            if let Some(DeviceClass::Train(train)) = roster.classify_device(answer.device)
                && let Ok(reply) = TrainReply::decode(&answer.decision)
            {
                let clear = reply
                    .authority
                    .iter()
                    .filter(|held| held.detection == Detection::Clear);
                shown_clear.extend(
                    clear.map(|held| (layout.segment_block(held.segment), answer, *sent_at)),
                );
                if let Outcome::Accepted(_) = reply.outcome {
                    renewals.push((train, answer.height, *sent_at));
                }
                continue;
            }
            match (
                decode_without_serial(input.payload()),
                CommandReply::decode(&answer.decision),
            ) {
                (
                    Ok(Command::ShowBlock { block }),
                    Ok(CommandReply::Block {
                        detection: Detection::Clear,
                        ..
                    }),
                ) => {
                    shown_clear.push((block, answer, *sent_at));
                }
                (Ok(Command::CompleteRemoval { train }), Ok(CommandReply::Applied)) => {
                    removals.push((train.0, answer.height))
                }
                _ => {}
            }
        }
        for (BlockId(block), answer, sent_at) in shown_clear {
            let reports = (roster.get_device_id(DeviceClass::Sensor(block)))
                .and_then(|sensor| oracle.clear_reports.get(&sensor))
                .into_iter()
                .flatten();
            let observed_at = reports
                .filter(|report| report.0 <= answer.height)
                .map(|report| report.1)
                .max();
            if observed_at
                .is_none_or(|time| time + parameters.report_max_age_ms * MILLISECOND < sent_at)
            {
                let message = format!(
                    "block={block} is shown as clear at height={} to an input of sent_at={sent_at}, \
                     but its newest clear report has observed_at={observed_at:?}",
                    answer.height
                );
                self.add_violation(Check::ReportAge, message);
            }
        }
        for (train, height) in removals {
            self.count_effect(Effect::CompletedRemoval);
            let earlier = renewals
                .iter()
                .filter(|renewal| renewal.0 == train && renewal.1 < height);
            let lapses_at = earlier
                .map(|renewal| renewal.2 + parameters.permission_lifetime_ms * MILLISECOND)
                .max();
            if let Some(&completed_at) = oracle.final_times.get(&height)
                && Some(completed_at) < lapses_at
            {
                let message = format!(
                    "train={train} is removed at time_us={completed_at}, before lapses_at={lapses_at:?}"
                );
                self.add_violation(Check::RemovalWait, message);
            }
        }
    }
}
