//! Layouts with switches, and random controllers and switch commands.

use crate::workload::Workload;
use rand::RngExt;
use rand::seq::IndexedRandom;
use vumara_authority::{
    BlockId, Command, Device, Layout, SwitchDetection, SwitchPosition, SwitchReport,
};
use vumara_layout::{BlockDetails, BlockLabels, LayoutChange, LinkDetails, Switch};

/// Per link and switch: the needed position.
type NeededPositions<'a> = &'a [&'a [Option<u16>]];

/// Gives each of `blocks` switches with 2 positions.
pub fn add_switches(layout: &Layout, blocks: &[(u32, NeededPositions<'_>)]) -> Layout {
    let create_switch = |index| Switch {
        name: format!("S{index}"),
        positions: vec!["normal".into(), "reverse".into()],
    };
    let create_link = |needed: &&[Option<u16>]| {
        let positions = (0..)
            .zip(*needed)
            .filter_map(|(switch_index, position_index)| {
                Some(SwitchPosition {
                    switch_index,
                    position_index: (*position_index)?,
                })
            });
        LinkDetails {
            switch_positions: positions.collect(),
            ..LinkDetails::default()
        }
    };
    let create_labels = |&(block, links): &(u32, NeededPositions<'_>)| {
        let details = BlockDetails {
            switches: (0..links[0].len()).map(create_switch).collect(),
            links: links.iter().map(create_link).collect(),
        };
        (
            BlockId(block),
            BlockLabels {
                details,
                ..BlockLabels::default()
            },
        )
    };
    let change = LayoutChange {
        relabeled_blocks: blocks.iter().map(create_labels).collect(),
        ..LayoutChange::default()
    };
    layout.apply_changes([&change]).unwrap()
}

impl Workload {
    /// Often repeats the last observation, or executes the pending command.
    pub fn create_switch_report(&mut self, block: BlockId) -> SwitchReport {
        use SwitchDetection::{Position, Trailed, Undetected};
        let records = self.service.machine.export_snapshot().unwrap().switches;
        let (observation, command) = (records.into_iter().find(|it| it.block == block))
            .map_or((None, None), |it| (it.observation, it.command));
        let switch_count = self.service.header.layout.block_switches(block).len();
        let mut detections =
            observation.map_or(vec![Position(0); switch_count], |it| it.detections);
        let command = command.filter(|_| self.random.random_bool(0.4));
        for position in command.iter().flat_map(|it| &it.positions) {
            detections[usize::from(position.switch_index)] = Position(position.position_index);
        }
        let failures = [Position(0), Position(1), Position(2), Undetected, Trailed];
        match self.random.random_range(0..50) {
            0 => detections.push(Undetected),
            1..8 => {
                let index = self.random.random_range(0..switch_count);
                detections[index] = *failures.choose(&mut self.random).unwrap();
            }
            _ => {}
        }
        SwitchReport {
            detections,
            executed_serial: command.map(|it| it.serial),
        }
    }

    /// Usually names a controlled block instead of `block`.
    pub fn create_switch_command(&mut self, block: BlockId) -> Command {
        let controller = self.service.header.controllers.choose(&mut self.random);
        let block = (controller.filter(|_| self.random.random_bool(0.9))).map_or(block, |it| it.1);
        let switch_index = u16::from(self.random.random_bool(0.2));
        let position_index = self.choose_id(2) as u16;
        match self.random.random_range(0..21) {
            0 => Command::RevokeKeys {
                device: Device::Controller(block),
            },
            1..6 => Command::ShowSwitches { block },
            6..12 => Command::MoveSwitch {
                block,
                switch_index,
                position_index,
            },
            _ => Command::ClampSwitch {
                block,
                switch_index,
                position_index: self.random.random_bool(0.5).then_some(position_index),
            },
        }
    }
}
