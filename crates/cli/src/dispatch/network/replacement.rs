//! A new permit, passage or yield order replaces the train's earlier one, also in the other areas.

use anyhow::{Context, Result};
use vumara_authority::{BlockId, Command, CommandReply, TrainId};
use vumara_client::AreaStatus;

use super::NetworkOrder;
use super::area::{AreaConsole, AreaTask};
use crate::dispatch::action::{Action, Plan};
use crate::dispatch::blocks::list_held_blocks;

/// What an action replaces.
#[derive(Clone, Copy)]
pub enum Replacement {
    Permit(TrainId),
    Passages(TrainId),
    YieldOrder(TrainId),
}

impl Replacement {
    pub fn from_action(action: &Action) -> Option<Self> {
        match action {
            Action::PermitOnSight { train, .. } => Some(Self::Permit(train.to_id())),
            Action::PermitPassage { train, .. } => Some(Self::Passages(train.to_id())),
            Action::Yield { train, .. } => Some(Self::YieldOrder(train.to_id())),
            _ => None,
        }
    }

    /// Returns the train, the object's name, and the command and the subcommand that withdraw it.
    fn describe_withdrawal(self) -> (TrainId, &'static str, Command, &'static str) {
        let on_sight = "withdraw-on-sight";
        match self {
            Self::Permit(train) => (train, "permit", Command::WithdrawPermit { train }, on_sight),
            Self::Passages(train) => (
                train,
                "passage",
                Command::WithdrawPassages { train },
                on_sight,
            ),
            Self::YieldOrder(train) => (
                train,
                "yield order",
                Command::WithdrawYield { train },
                "withdraw-yield",
            ),
        }
    }
}

impl AreaTask<'_> {
    /// Withdraws the earlier object, in an area that has none of the new one's blocks.
    pub fn withdraw_replaced(
        &mut self,
        order: &NetworkOrder<'_>,
        replacement: Replacement,
    ) -> Result<()> {
        if self.report.status != AreaStatus::NotConcerned || !self.report.has_keys {
            return Ok(());
        }
        let (train, noun, command, subcommand) = replacement.describe_withdrawal();
        let (index, area) = (train.0, &self.report.entry.name);
        let remedy = format!("`{subcommand} {index} --area {area}`");
        let describe_failure =
            || format!("train {index} may keep an earlier {noun} here, which {remedy} ends");
        let mut console = self.open_console(order).with_context(describe_failure)?;
        let names =
            (console.list_replaced_names(train, replacement)).with_context(describe_failure)?;
        if names.is_empty() {
            return Ok(());
        }
        console.execute_plan(&order.action, Plan::Send(vec![command]));
        let names = names.join(" ");
        console.report.notes.push(match console.report.status {
            AreaStatus::Applied => format!("The earlier {noun} for {names} has ended."),
            _ => format!(
                "Train {index} keeps its earlier {noun} for {names}. If that is not intended, a dispatcher of this area must run {remedy}."
            ),
        });
        Ok(())
    }
}

impl AreaConsole<'_, '_> {
    /// Returns the names of the blocks that a withdrawal would concern.
    fn list_replaced_names(
        &mut self,
        train: TrainId,
        replacement: Replacement,
    ) -> Result<Vec<String>> {
        let passage_blocks: Vec<BlockId> = match replacement {
            Replacement::Passages(_) => {
                match self.session.send_query(&Command::ListPassages { train })? {
                    CommandReply::Passages { entries } => {
                        entries.iter().map(|it| it.block).collect()
                    }
                    _ => Vec::new(),
                }
            }
            _ => Vec::new(),
        };
        let Some(location) = self.fetch_location(train)? else {
            return Ok(Vec::new());
        };
        let (layout, details) = (&location.layout, &location.details);
        let held_blocks = list_held_blocks(layout, &details.record);
        let is_unused = |block: &BlockId| !held_blocks.contains(block);
        let blocks: Vec<_> = match replacement {
            Replacement::Permit(_) => {
                (details.record.permit.iter().copied().filter(is_unused)).collect()
            }
            Replacement::Passages(_) => passage_blocks.into_iter().filter(is_unused).collect(),
            Replacement::YieldOrder(_) => details.yield_order.iter().map(|it| it.block).collect(),
        };
        Ok(Vec::from_iter(
            blocks.iter().map(|&it| layout.block_name(it).to_owned()),
        ))
    }
}
