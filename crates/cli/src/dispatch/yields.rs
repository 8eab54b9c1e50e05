//! Reads what the reply to a `yield` does not state.

use vumara_authority::{
    BlockId, Command, CommandRefusal, CommandReply, TrainDetails, TrainId, TrainStatus, YieldOrder,
};
use vumara_client::ClientError;

use super::output::Report;
use super::session::{Exchange, Session};

/// A train that a `yield` names, and its state just before, if it exists.
pub struct YieldParty(TrainId, Option<TrainDetails>);

impl YieldParty {
    /// Returns whether rule 26 gives `refusal` for this train.
    fn causes_refusal(&self, refusal: &CommandRefusal) -> bool {
        match (refusal, &self.1) {
            (CommandRefusal::UnknownTrain, details) => details.is_none(),
            (CommandRefusal::TrainRemoved, Some(it)) => it.record.status != TrainStatus::Active,
            (CommandRefusal::NotRegistered, Some(it)) => {
                it.record.path.is_empty() && it.awaited_blocks.is_empty()
            }
            _ => false,
        }
    }
}

impl Session {
    pub fn send_yield(
        &mut self,
        train: TrainId,
        block: BlockId,
        leader: Option<TrainId>,
    ) -> Result<(), ClientError> {
        let mut parties = Vec::new();
        for train in [train].into_iter().chain(leader) {
            parties.push(
                match self.send_query(&Command::ShowTrainDetails { train })? {
                    CommandReply::TrainDetails(details) => YieldParty(train, Some(details)),
                    _ => YieldParty(train, None),
                },
            );
        }
        self.send_command(Command::Yield {
            train,
            block,
            leader,
        })?;
        (self.exchanges.last_mut())
            .expect("send_command() adds one")
            .yield_parties = parties;
        Ok(())
    }
}

impl Report<'_> {
    /// Names the orders that a `yield` has replaced, or the train for which it was refused.
    pub(super) fn describe_yield(&self, exchange: &Exchange) -> Vec<String> {
        let Command::Yield {
            train,
            block,
            leader,
        } = exchange.command
        else {
            return Vec::new();
        };
        let mut parties = exchange.yield_parties.iter();
        if let CommandReply::Refused(refusal) = &exchange.reply {
            let party = parties.find(|it| it.causes_refusal(refusal));
            return Vec::from_iter(party.map(|it| format!("That is train {}.", it.0.0)));
        }
        let is_replaced = |it: &YieldOrder| {
            (it.train == train || it.block == block)
                && (it.train, it.block, it.leader) != (train, block, leader)
        };
        let replaced = (parties.filter_map(|it| it.1.as_ref()?.yield_order)).filter(is_replaced);
        Vec::from_iter(
            replaced
                .filter(|it| self.get_layout().contains_block(it.block))
                .map(
                    |YieldOrder {
                         train,
                         block,
                         leader,
                     }| {
                        let command = self.describe_command(&Command::Yield {
                            train,
                            block,
                            leader,
                        });
                        format!("It has ended the earlier order: {command}.")
                    },
                ),
        )
    }
}
