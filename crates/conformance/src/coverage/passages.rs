//! The situations of rules 20 and 21, which show only in the model's state around an input.

use vumara_authority::{
    AuthorityEnd, BlockId, Command, Detection, Obstacle, Outcome, Passage, TrainId, TrainReply,
};

use super::Coverage;
use crate::model::Model;

fn is_reserved(model: &Model, passage: &Passage) -> bool {
    passage.is_handover
        && model.find_holder(passage.block) == Some(passage.train)
        && !model.is_in_path(passage.train, passage.block)
}

fn has_new_reservation(before: &Model, after: &Model) -> bool {
    (after.state.passages.iter())
        .any(|passage| is_reserved(after, passage) && !is_reserved(before, passage))
}

fn has_reservation(model: &Model, holder: TrainId, block: BlockId) -> bool {
    (model.find_passage(holder, block)).is_some_and(|passage| is_reserved(model, passage))
}

impl Coverage {
    pub(crate) fn record_passage_request(
        &mut self,
        before: &Model,
        after: &Model,
        train: TrainId,
        reply: &TrainReply,
    ) {
        let is_registration = before.get_train(train).path.is_empty();
        self.count_if(
            has_new_reservation(before, after),
            "21: reservation by a move",
        );
        for held in &reply.authority {
            let block = before.get_block(held.segment);
            let Some(passage) = before.find_passage(train, block) else {
                continue;
            };
            if let Some(limit_kmh) = before.find_speed_limit(block) {
                self.count_if(
                    limit_kmh < passage.speed_kmh,
                    "20: speed limit below the ceiling",
                );
                self.count_if(
                    limit_kmh > passage.speed_kmh,
                    "20: ceiling below the speed limit",
                );
            }
            if before.is_in_path(train, block) {
                continue;
            }
            self.count_if(
                before.find_closure(block, None).is_some(),
                "20: entry into a closure",
            );
            if is_registration {
                self.count_if(
                    held.detection != Detection::Occupied,
                    "20: registration on a block that is not occupied",
                );
                self.count_if(
                    passage.is_handover,
                    "21: reserved block taken by a registration",
                );
            } else {
                self.count_if(
                    held.detection == Detection::Occupied,
                    "20: extension over an occupied block",
                );
                self.count_if(
                    held.detection == Detection::Unknown,
                    "20: extension over an unknown block",
                );
                self.count_if(
                    passage.is_handover,
                    "21: reserved block taken by an extension",
                );
            }
        }
        let Outcome::Accepted(AuthorityEnd::Obstructed { block, obstacle }) = reply.outcome else {
            return;
        };
        let passage = before.find_passage(train, block);
        match obstacle {
            Obstacle::Held { holder } => {
                self.count_if(passage.is_some(), "20: passage obstructed by a holder");
                self.count_if(
                    has_reservation(before, holder, block),
                    "21: reservation that obstructs another train",
                );
            }
            Obstacle::Closed { id } => self.count_if(
                before.find_closure(block, None) != Some(id),
                "20: passage obstructed by another closure",
            ),
            Obstacle::AwaitingClear => {
                self.count_if(passage.is_some(), "20: passage awaiting a clear report")
            }
            Obstacle::Occupied | Obstacle::Unknown => {}
        }
    }

    pub(crate) fn record_passage_command(
        &mut self,
        before: &Model,
        after: &Model,
        command: &Command,
    ) {
        self.count_if(
            has_new_reservation(before, after),
            "21: reservation by a removal",
        );
        for passage in &before.state.passages {
            match after.find_passage(passage.train, passage.block) {
                None => self.count_if(is_reserved(before, passage), "21: reservation withdrawn"),
                Some(_) => self.count_if(
                    *command
                        == Command::WithdrawOnSight {
                            train: passage.train,
                        },
                    "20: passage that outlasts a withdrawal",
                ),
            }
        }
        if matches!(command, Command::Lift { .. }) {
            self.count_if(
                before.state.passages != after.state.passages,
                "20: closure of a passage lifted",
            );
            let is_deleted = before.state.proposals.iter().any(|proposal| {
                matches!(proposal.command, Command::PermitPassage { .. })
                    && !after.state.proposals.contains(proposal)
            });
            self.count_if(is_deleted, "20: proposal deleted with its closure");
        }
    }
}
