//! Names switches in commands, and reads and formats their state.

use anyhow::{Context, Result};
use serde_json::{Value, json};
use vumara_authority::{BlockId, Command, CommandReply, Layout, SegmentId, SwitchRecord};
use vumara_client::ClientError;
use vumara_observer::switches::{BlockSwitches, SwitchState, SwitchStatus};

use super::output::{Report, format_field};
use super::selection::find_block;
use super::session::{Exchange, Session};

#[derive(Clone, clap::Args)]
pub struct SwitchArguments {
    /// The block's name
    pub block: String,
    /// The switch's name in that block
    switch: String,
}

/// The switches of a block that a query's reply names.
pub struct SwitchDetails {
    record: SwitchRecord,
    is_controlled: bool,
    held_segment: Option<SegmentId>,
}

impl SwitchArguments {
    pub fn create_move(&self, layout: &Layout, position: &str) -> Result<Command> {
        let (block, switch_index) = self.find_switch(layout)?;
        Ok(Command::MoveSwitch {
            block,
            switch_index,
            position_index: self.find_position(layout, position)?,
        })
    }

    /// Without `position`, the command removes the clamp.
    pub fn create_clamp(&self, layout: &Layout, position: Option<&str>) -> Result<Command> {
        let (block, switch_index) = self.find_switch(layout)?;
        Ok(Command::ClampSwitch {
            block,
            switch_index,
            position_index: (position.map(|it| self.find_position(layout, it))).transpose()?,
        })
    }

    fn find_switch(&self, layout: &Layout) -> Result<(BlockId, u16)> {
        let block = find_block(layout, &self.block)?;
        let names = Vec::from_iter(layout.block_switches(block).iter().map(|it| &*it.name));
        let index = find_name(&names, &self.switch).with_context(|| {
            let (switch, block) = (&self.switch, &self.block);
            format!("switch={switch:?} is not one of {names:?} in block={block:?}")
        })?;
        Ok((block, index))
    }

    fn find_position(&self, layout: &Layout, position: &str) -> Result<u16> {
        let (block, switch_index) = self.find_switch(layout)?;
        let names = &layout.block_switches(block)[usize::from(switch_index)].positions;
        find_name(names, position).with_context(|| {
            let switch = &self.switch;
            format!("position={position:?} is not one of {names:?} of switch={switch:?}")
        })
    }
}

fn find_name(names: &[impl AsRef<str>], name: &str) -> Option<u16> {
    let name = vumara_layout::normalize_name(name);
    let index = names.iter().position(|it| it.as_ref() == name)?;
    index.try_into().ok()
}

impl Session {
    /// Adds the switches of its blocks to each reply about a block or a train.
    pub fn read_switch_details(&mut self, layout: &Layout) -> Result<(), ClientError> {
        for index in 0..self.exchanges.len() {
            let Exchange { command, reply, .. } = &self.exchanges[index];
            let has_switches = |block| !layout.block_switches(block).is_empty();
            let blocks = match (command, reply) {
                (_, CommandReply::TrainDetails(details)) => {
                    let path = details.record.path.iter();
                    let held = path.map(|&it| (layout.segment_block(it), Some(it)));
                    Vec::from_iter(held.chain(details.awaited_blocks.iter().map(|&it| (it, None))))
                }
                (&Command::ShowBlock { block }, CommandReply::Block { .. })
                | (&Command::ShowSwitches { block }, CommandReply::Switches { .. })
                    if has_switches(block) =>
                {
                    vec![(block, self.read_held_segment(layout, block)?)]
                }
                _ => Vec::new(),
            };
            for (block, held_segment) in blocks.into_iter().filter(|it| has_switches(it.0)) {
                let reply = match &self.exchanges[index].reply {
                    reply @ CommandReply::Switches { .. } => reply.clone(),
                    _ => self.send_query(&Command::ShowSwitches { block })?,
                };
                if let CommandReply::Switches {
                    record,
                    controls_switches,
                } = reply
                {
                    self.exchanges[index].switches.push(SwitchDetails {
                        record,
                        is_controlled: controls_switches,
                        held_segment,
                    });
                }
            }
        }
        Ok(())
    }

    fn read_held_segment(
        &mut self,
        layout: &Layout,
        block: BlockId,
    ) -> Result<Option<SegmentId>, ClientError> {
        if let CommandReply::Block {
            holder: Some(train),
            ..
        } = self.send_query(&Command::ShowBlock { block })?
            && let CommandReply::Train { record, .. } =
                self.send_query(&Command::ShowTrain { train })?
        {
            return Ok((layout.block_segments(block)).find(|it| record.path.contains(it)));
        }
        Ok(None)
    }
}

impl Report<'_> {
    /// Returns the arguments that name a switch and a position. A retired block has no switches.
    pub(super) fn list_switch_names(
        &self,
        block: BlockId,
        switch_index: u16,
        position_index: Option<u16>,
    ) -> Vec<&str> {
        let mut names = vec![self.get_block_name(block)];
        if let Some(switch) =
            (self.get_layout().block_switches(block)).get(usize::from(switch_index))
        {
            let position = position_index.and_then(|it| switch.positions.get(usize::from(it)));
            names.extend(
                [&switch.name]
                    .into_iter()
                    .chain(position)
                    .map(String::as_str),
            );
        }
        names
    }

    fn iter_block_switches<'b>(
        &'b self,
        exchange: &'b Exchange,
    ) -> impl Iterator<Item = BlockSwitches<'b>> {
        exchange.switches.iter().map(|details| BlockSwitches {
            layout: self.get_layout(),
            block: details.record.block,
            record: Some(&details.record),
            is_controlled: details.is_controlled,
            held_segment: details.held_segment,
        })
    }

    /// Returns one switch for each held block of `exchange` that its holder may not use.
    fn list_unproven_switches<'b>(
        &'b self,
        exchange: &'b Exchange,
    ) -> Vec<(BlockId, SwitchStatus<'b>)> {
        (self.iter_block_switches(exchange))
            .filter(|it| it.held_segment.is_some())
            .filter_map(|it| Some((it.block, it.find_unproven_switch()?)))
            .collect()
    }

    /// For a train, these are only the switches that stop it, and the clamps that it waits before.
    pub(super) fn describe_switches(&self, exchange: &Exchange) -> Vec<String> {
        let is_train = matches!(exchange.reply, CommandReply::TrainDetails(_));
        let describe_switch = |label, block, status: SwitchStatus| {
            let block = self.quote_names(&[block]);
            format_field(label, Some(format!("{} in {block}: {status}", status.name)))
        };
        let mut lines = Vec::new();
        for switches in self.iter_block_switches(exchange) {
            let is_awaited = switches.held_segment.is_none();
            lines.extend(
                (switches.iter_statuses())
                    .filter(|it| !is_train || (is_awaited && it.state == SwitchState::Clamped))
                    .map(|status| describe_switch("Switch", switches.block, status)),
            );
        }
        lines.extend(
            (self.list_unproven_switches(exchange).into_iter())
                .map(|(block, status)| describe_switch("Stop by switch", block, status)),
        );
        if lines.is_empty() && matches!(exchange.reply, CommandReply::Switches { .. }) {
            lines.push("The block has no switches.".to_owned());
        }
        lines
    }

    pub(super) fn add_switch_fields(&self, exchange: &Exchange, result: &mut Value) {
        if exchange.switches.is_empty() {
            return;
        }
        let convert_status = |(block, status): (BlockId, SwitchStatus)| {
            let mut value = json!(status);
            value["block"] = json!(block);
            value
        };
        result["switches"] = (self.iter_block_switches(exchange))
            .flat_map(|it| it.iter_statuses().map(move |status| (it.block, status)))
            .map(convert_status)
            .collect();
        result["switch_stops"] = (self.list_unproven_switches(exchange).into_iter())
            .map(convert_status)
            .collect();
    }
}
