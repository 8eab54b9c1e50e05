//! The situations of rules 31 to 34.

use vumara_authority::{
    AuthorityEnd, BlockId, Detection, Obstacle, Outcome, SwitchReply, TrainId, TrainReply,
};

use super::Coverage;
use crate::model::Model;

pub(super) const SITUATIONS: &[&str] = &[
    "9: line speed",
    "31: command executed",
    "31: command deferred by a withholding",
    "31: command without positions",
    "31: deferred command whose positions are shown",
    "31: clamp contradicted",
    "31: movement cancelled in a closure",
    "32: release that cancels a command",
    "32: recall of a misaligned block",
    "32: grant that moves a switch",
    "32: grant that replaces a command",
    "32: grant that needs no command",
    "32: registration that cancels a command",
    "33: proven by a report",
    "33: proven by clamps alone",
    "33: not proven",
    "33: old proof of an occupied block",
    "33: proof that is too old for the request",
    "34: switch clamped in another position",
];

impl Coverage {
    /// Records what happened between `before` and `after`, in a report of the controller of `block`.
    pub(crate) fn record_switch_report(
        &mut self,
        before: &Model,
        after: &Model,
        block: BlockId,
        reply: &SwitchReply,
    ) {
        self.report_count += 1;
        self.count_variant("switch reply", reply);
        self.count_if(
            *reply == SwitchReply::Idle && before.get_switch_record(block).command.is_some(),
            "31: command executed",
        );
        self.count_if(
            *reply == SwitchReply::Deferred && after.find_withholding(block).is_some(),
            "31: command deferred by a withholding",
        );
        self.count_if(
            matches!(reply, SwitchReply::Execute(it) if it.positions.is_empty()),
            "31: command without positions",
        );
        let (earlier, record) = (
            before.get_switch_record(block),
            after.get_switch_record(block),
        );
        self.count_if(
            matches!(reply, SwitchReply::Execute(it) if Some(it) != record.command.as_ref()),
            "31: deferred command whose positions are shown",
        );
        self.count_if(
            (earlier.command.as_ref().zip(record.command.as_ref())).is_some_and(|it| it.0 != it.1),
            "31: movement cancelled in a closure",
        );
        self.count_if(earlier.clamps != record.clamps, "31: clamp contradicted");
    }

    /// Records what happened between `before` and `after`, in a request of `train`.
    pub(crate) fn record_switch_request(
        &mut self,
        before: &Model,
        after: &Model,
        train: TrainId,
        reply: &TrainReply,
    ) {
        let holder = TrainId::CLAMP;
        self.count_if(
            matches!(reply.outcome, Outcome::Accepted(AuthorityEnd::Obstructed { obstacle, .. })
                if obstacle == Obstacle::Held { holder }),
            "34: switch clamped in another position",
        );
        self.count_if(
            reply.find_recalled_block().is_some() && after.find_yield_order(train).is_none(),
            "32: recall of a misaligned block",
        );
        let layout = &after.configuration.layout;
        for &segment in &before.get_train(train).path {
            let block = before.get_block(segment);
            self.count_if(
                !after.is_in_path(train, block)
                    && before.get_switch_record(block) != after.get_switch_record(block),
                "32: release that cancels a command",
            );
        }
        for (index, held) in reply.authority.iter().enumerate() {
            self.count_if(
                reply.is_unconfirmed(index) && held.detection == Detection::Occupied,
                "33: old proof of an occupied block",
            );
            let line_speed_kmh = layout.segment_line_speed_kmh(held.segment);
            self.count_if(
                line_speed_kmh.is_some() && held.speed_limit_kmh == line_speed_kmh,
                "9: line speed",
            );
            let block = after.get_block(held.segment);
            if !after.is_controlled(block) {
                continue;
            }
            let (earlier, record) = (
                before.get_switch_record(block),
                after.get_switch_record(block),
            );
            if !before.is_in_path(train, block) {
                let was_registered = !before.get_train(train).path.is_empty();
                let situation = match (&earlier.command, &record.command) {
                    (Some(earlier), Some(it)) if earlier == it => continue,
                    (Some(_), Some(it)) if !was_registered && it.positions.is_empty() => {
                        "32: registration that cancels a command"
                    }
                    (Some(_), _) => "32: grant that replaces a command",
                    (None, Some(_)) => "32: grant that moves a switch",
                    (None, None) => "32: grant that needs no command",
                };
                self.count_if(true, situation);
            }
            let is_proven = after.is_proven(held.segment, 0);
            self.count_if(!is_proven, "33: not proven");
            self.count_if(
                is_proven && record.clamps.is_empty(),
                "33: proven by a report",
            );
            self.count_if(
                is_proven && record.observation.is_none(),
                "33: proven by clamps alone",
            );
            self.count_if(
                is_proven
                    && held.detection == Detection::Unknown
                    && after.get_detection(block, 0) == Detection::Clear,
                "33: proof that is too old for the request",
            );
        }
    }
}
