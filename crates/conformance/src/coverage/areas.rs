//! The situations of rules 29 and 30, and unconfirmed blocks.

use vumara_authority::{AuthorityEnd, Outcome, Request, TrainId, TrainReply};

use super::Coverage;
use crate::model::Model;

pub(super) const SITUATIONS: &[&str] = &[
    "9: unconfirmed block",
    "26: train in the recalled block with its rear outside",
    "28: train confirmed",
    "29: unused block that keeps its passage",
    "29: unused block that stays in the permit",
    "29: unused block that is not restorable",
    "29: deregistration of a train that is not registered",
    "29: entry",
    "29: path with a gap",
    "29: entry that releases every held block",
    "29: ticket of a train that is not registered",
    "29: yield order of a train that is not registered",
    "29: paused ticket overtaken",
    "29: due because of a later train",
    "29: recall of an entering block",
];

impl Coverage {
    /// Records what happened between `before` and `after`, in `request` of `train`.
    pub(crate) fn record_border_request(
        &mut self,
        before: &Model,
        after: &Model,
        train: TrainId,
        request: &Request,
        reply: &TrainReply,
    ) {
        self.count_if(reply.unconfirmed_mask != 0, "9: unconfirmed block");
        let Outcome::Accepted(end) = reply.outcome else {
            return;
        };
        let (old_path, path) = (&before.get_train(train).path, &after.get_train(train).path);
        for &segment in request.get_unused_segments() {
            let block = before.get_block(segment);
            if old_path.contains(&segment) && !after.is_in_path(train, block) {
                let has_passage = after.find_passage(train, block).is_some();
                self.count_if(has_passage, "29: unused block that keeps its passage");
                self.count_if(
                    after.get_train(train).permit.contains(&block),
                    "29: unused block that stays in the permit",
                );
                self.count_if(
                    !has_passage && before.find_passage(train, block).is_some(),
                    "29: unused block that is not restorable",
                );
            }
        }
        self.count_if(
            *request == Request::Deregister
                && old_path.is_empty()
                && !before.list_passages(train).is_empty(),
            "29: deregistration of a train that is not registered",
        );
        self.count_if(
            after.find_yield_order(train).is_none()
                && before.find_yield_order(train).is_some_and(|order| {
                    path.iter()
                        .skip(1)
                        .any(|&it| after.get_block(it) == order.block)
                }),
            "26: train in the recalled block with its rear outside",
        );
        self.count_if(
            before.state.unconfirmed_trains != after.state.unconfirmed_trains,
            "28: train confirmed",
        );
        let starts_outside = (request.get_path().first())
            .is_some_and(|&it| !before.is_in_path(train, before.get_block(it)));
        if request.get_marks().is_some() && starts_outside {
            self.count_if(!path.is_empty(), "29: entry");
            self.count_if(
                !old_path.is_empty(),
                "29: entry that releases every held block",
            );
        }
        self.count_if(
            path.iter().rev().skip(1).any(|&it| after.is_leaving(it)),
            "29: path with a gap",
        );
        let ticket = after.find_ticket(train);
        self.count_if(
            path.is_empty() && ticket.is_some(),
            "29: ticket of a train that is not registered",
        );
        self.count_if(
            path.is_empty() && after.find_yield_order(train).is_some(),
            "29: yield order of a train that is not registered",
        );
        self.count_if(
            ticket.is_some_and(|it| it.is_paused && it.entries.iter().any(|it| it.is_overtaken)),
            "29: paused ticket overtaken",
        );
        self.count_if(
            matches!(end, AuthorityEnd::Due { block, .. } if after.find_holder(block).is_some()),
            "29: due because of a later train",
        );
        self.count_if(
            (reply.find_recalled_block()).is_some_and(|it| it == after.get_block(path[0])),
            "29: recall of an entering block",
        );
    }
}
