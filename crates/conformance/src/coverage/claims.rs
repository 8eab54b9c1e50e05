//! The situations of rules 23 to 28.

use vumara_authority::{
    AuthorityEnd, ChangeConflict, Command, CommandRefusal, CommandReply, Obstacle, Outcome,
    TrainId, TrainReply,
};

use super::Coverage;
use crate::model::Model;
use crate::model::serials::find_creation;

pub(super) const SITUATIONS: &[&str] = &[
    "7: extension prevented by a stop",
    "13: closure in force",
    "19: proposal expired in real time",
    "23: withheld block obstructs another train",
    "23: withheld block obstructs another position",
    "23: withholding ended by a report",
    "23: withholding expired",
    "24: command with another serial",
    "24: command older than its object",
    "25: block queued for an unobstructed train",
    "25: block queued for an overtaken train",
    "25: due ticket passed by a dependency",
    "25: ticket expired",
    "25: ticket grantable",
    "25: claim expired",
    "25: second position in a queue",
    "26: recall",
    "26: yield order ended by its leader",
    "27: block retired",
    "27: open block",
    "27: block with a holder",
    "27: quota exceeded",
    "28: fence ended by a report",
    "28: fence of a successor",
    "28: stop of blocks held on sight",
];

impl Coverage {
    /// Records what happened between `before` and `after`, in a request of `train`.
    pub(crate) fn record_claim_request(
        &mut self,
        before: &Model,
        after: &Model,
        train: TrainId,
        reply: &TrainReply,
    ) {
        let is_granted = |block| after.is_in_path(train, block) && !before.is_in_path(train, block);
        let is_passed = (before.state.tickets.iter())
            .filter(|_| {
                before.find_ticket(train).is_none() && !before.get_train(train).path.is_empty()
            })
            .any(|it| {
                before.list_awaited_blocks(it).into_iter().any(is_granted) && before.is_due(it)
            });
        self.count_if(is_passed, "25: due ticket passed by a dependency");
        self.count_if(
            (before.state.yield_orders.iter())
                .any(|it| it.leader == Some(train) && is_granted(it.block)),
            "26: yield order ended by its leader",
        );
        let Outcome::Accepted(AuthorityEnd::Obstructed { block, obstacle }) = reply.outcome else {
            return;
        };
        match obstacle {
            Obstacle::Closed { .. } => {
                self.count_if(
                    after.find_closure(block, None).is_none(),
                    "7: extension prevented by a stop",
                );
            }
            Obstacle::Held {
                holder: TrainId::RECALL,
            } => self.count_if(true, "26: recall"),
            Obstacle::Held {
                holder: TrainId::CLAMP,
            } => {}
            Obstacle::Held { holder }
                if !after.is_in_path(holder, block) && after.find_yield_order(train).is_none() =>
            {
                let is_withheld = after
                    .find_withholding(block)
                    .is_some_and(|it| it.train == holder);
                self.count_if(
                    is_withheld && holder != train,
                    "23: withheld block obstructs another train",
                );
                self.count_if(
                    is_withheld && holder == train,
                    "23: withheld block obstructs another position",
                );
                if let (None, Some(ticket)) = (after.find_holder(block), after.find_ticket(holder))
                {
                    let is_free = ticket
                        .entries
                        .iter()
                        .all(|it| after.is_available(ticket, it));
                    self.count_if(is_free, "25: block queued for an unobstructed train");
                    self.count_if(!is_free, "25: block queued for an overtaken train");
                }
            }
            _ => {}
        }
    }

    pub(crate) fn record_serial_check(
        &mut self,
        before: &Model,
        command: &Command,
        reply: &CommandReply,
    ) {
        let (command, serial) = command.split_serial();
        if *reply == CommandReply::Refused(CommandRefusal::UnknownRestriction)
            && find_creation(&before.state, command).is_some()
        {
            self.count_if(serial.is_some(), "24: command with another serial");
            self.count_if(serial.is_none(), "24: command older than its object");
        }
    }

    pub(crate) fn record_change(
        &mut self,
        retires_block: bool,
        result: Result<(), ChangeConflict>,
    ) {
        match result {
            Ok(()) => self.count_if(retires_block, "27: block retired"),
            Err(ChangeConflict::BlockNotClosed { .. }) => self.count_if(true, "27: open block"),
            Err(ChangeConflict::BlockHeld { .. }) => self.count_if(true, "27: block with a holder"),
            Err(conflict) => self.count_if(
                conflict == ChangeConflict::QuotaExceeded,
                "27: quota exceeded",
            ),
        }
    }
}
