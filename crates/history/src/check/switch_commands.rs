//! Rule 34: checks the replies to dispatchers' commands about switches.

use super::Promise;
use super::commands::CommandCheck;
use super::sensors::Claim;
use super::switch_reports::ControllerStep;
use vumara_authority::{BlockId, CommandRefusal, CommandReply, Detection, SwitchRecord, TrainId};

impl CommandCheck<'_> {
    /// Checks 4 and 5 of rule 34, each with whether it fails, or `None` if that is uncertain.
    pub fn list_movement_checks(
        &self,
        block: BlockId,
        switch_index: u16,
    ) -> Vec<(CommandRefusal, Option<bool>)> {
        let (known_state, position) = (self.known_state, self.read_point.position);
        let is_clamped = (known_state.switches.clamps)
            .has_clamp(block, position, |it| it.switch_index == switch_index);
        let has_holder = known_state.has_holder(block, position);
        let holder_check = match *self.reply {
            CommandReply::Refused(refusal @ CommandRefusal::BlockHeld { holder }) => {
                let is_possible = known_state.may_be_holder(holder, block, position);
                (refusal, if is_possible { has_holder } else { Some(false) })
            }
            _ => {
                let mut holders = known_state.holdings.iter_certain_holders(block, position);
                let holder = holders.next().map_or(TrainId(u32::MAX), |it| it.value);
                (CommandRefusal::BlockHeld { holder }, has_holder)
            }
        };
        vec![(CommandRefusal::SwitchClamped, is_clamped), holder_check]
    }

    fn may_have_observation(&self, record: &SwitchRecord) -> bool {
        let (known_state, read_point) = (self.known_state, &self.read_point.to_batch_time());
        let may_be = |step, detection| {
            known_state.may_have_age(step, read_point, &Claim::from_detections(&[detection]))
        };
        let is_explanation = |step: &ControllerStep| match &record.observation {
            Some(it) => step.is_match && it.detections == step.report.detections,
            None => !step.is_match,
        };
        (known_state.find_reports(record.block, read_point.position)).is_none_or(|reports| {
            match record.observation {
                Some(_) => {
                    (reports.iter()).any(|it| is_explanation(it) && may_be(it, Detection::Clear))
                }
                None => {
                    reports.answered.is_none()
                        || (reports.iter())
                            .any(|it| is_explanation(it) || may_be(it, Detection::Unknown))
                }
            }
        })
    }

    /// Checks the reply to a `ShowSwitches` of the block of `record`.
    pub fn check_switch_record(&self, record: &SwitchRecord) {
        let (known_state, position, block) =
            (self.known_state, self.read_point.position, record.block);
        let clamps = &known_state.switches.clamps;
        let is_possible = self.may_have_observation(record)
            && match record.command {
                Some(_) => known_state.may_have_command(block, position),
                None => !known_state.is_command_pending(block, position, None),
            }
            && clamps.has_clamp(block, position, |it| !record.clamps.contains(&it)) != Some(true)
            && (record.clamps.iter())
                .all(|shown| clamps.has_clamp(block, position, |it| it == *shown) != Some(false));
        if !is_possible {
            let reason = "the switches' record contradicts earlier answers";
            self.report_violation(Promise::Durability, reason);
        }
    }
}
