//! Switches, line speeds, controllers' reports and the dispatchers' switch commands.

use vumara_authority::{
    BlockId, Command, Layout, Restriction, RestrictionId, SwitchDetection, SwitchPosition,
    SwitchReport, SwitchReportHeader,
};
use vumara_layout::{BlockDetails, LinkDetails, Switch};

use super::Generator;
use crate::fixture::add_details;
use crate::model::Model;

impl Generator {
    /// Returns `layout` with new line speeds and switches, but with those switches that `previous` has.
    pub(super) fn generate_details(&mut self, layout: Layout, previous: Option<&Layout>) -> Layout {
        if !self.has_switches {
            return layout;
        }
        let switch_probability = if previous.is_some() { 0.05 } else { 0.3 };
        add_details(&layout, |block| {
            let earlier = previous.filter(|it| !it.block_switches(block).is_empty());
            let link_count = layout.block_links(block).count();
            let mut details = match earlier {
                Some(previous) => previous.block_details(block),
                None if self.draw_bool(switch_probability) => self.generate_switches(link_count),
                None => BlockDetails::default(),
            };
            details.links.resize(link_count, LinkDetails::default());
            for link in &mut details.links {
                link.line_speeds_kmh =
                    [(); 2].map(|()| self.choose(&[None, None, Some(30), Some(160)]));
            }
            details
        })
    }

    /// The first switch distinguishes the links. Each needs some of the others.
    fn generate_switches(&mut self, link_count: usize) -> BlockDetails {
        let position_count = link_count.max(2) as u32;
        let create_switch = |index| Switch {
            name: format!("S{index}"),
            positions: (0..position_count).map(|it| format!("P{it}")).collect(),
        };
        let switches = Vec::from_iter((0..self.choose(&[1, 1, 2, 3])).map(create_switch));
        let mut links = vec![LinkDetails::default(); link_count];
        for (link_index, link) in (0..).zip(&mut links) {
            for switch_index in 0..switches.len() as u16 {
                let is_distinguishing = switch_index == 0 && link_count > 1;
                let position_index = match is_distinguishing {
                    true => link_index,
                    false => self.draw_below(position_count) as u16,
                };
                if is_distinguishing || self.draw_bool(0.8) {
                    link.switch_positions.push(SwitchPosition {
                        switch_index,
                        position_index,
                    });
                }
            }
        }
        BlockDetails { switches, links }
    }

    /// Prefers a block with switches that a train holds.
    fn draw_switch_block(&mut self, model: &Model) -> BlockId {
        let layout = &model.configuration.layout;
        let segments = model.state.trains.iter().flat_map(|it| &it.path);
        let mut blocks = match self.draw_below(3) {
            0 => Vec::from_iter(segments.map(|&it| model.get_block(it))),
            1 => Vec::from_iter(model.state.switches.iter().map(|it| it.block)),
            _ => Vec::from_iter(layout.blocks()),
        };
        blocks.retain(|&it| !layout.block_switches(it).is_empty());
        match blocks.is_empty() || self.draw_bool(0.02) {
            true => BlockId(self.draw_below(layout.block_count())),
            false => self.choose(&blocks),
        }
    }

    pub fn draw_switch_report_count(&mut self) -> u32 {
        self.draw_below(5) * u32::from(self.has_switches)
    }

    /// Mostly reports that the pending command has executed, or that nothing has changed.
    pub fn generate_switch_report(&mut self, model: &Model) -> (SwitchReportHeader, SwitchReport) {
        let block = self.draw_switch_block(model);
        let record = model.get_switch_record(block);
        let switch_count = model.configuration.layout.block_switches(block).len();
        let mut detections = (record.observation).map_or_else(
            || vec![SwitchDetection::Position(self.choose(&[0, 1])); switch_count],
            |it| it.detections,
        );
        let mut executed_serial = None;
        if let Some(command) = record.command.filter(|_| self.draw_bool(0.6)) {
            for position in command.positions {
                detections[usize::from(position.switch_index)] =
                    SwitchDetection::Position(position.position_index);
            }
            let mut serial = command.serial;
            serial.number = serial.number.saturating_sub(self.choose(&[0, 0, 0, 0, 1]));
            serial.epoch = serial.epoch.saturating_sub(self.choose(&[0, 0, 0, 0, 1]));
            executed_serial = Some(serial);
        }
        for detection in &mut detections {
            if self.draw_bool(0.1) {
                use SwitchDetection::{Position, Trailed, Undetected};
                let unusual = Position(self.choose(&[0, 0, 1, 1, 2, u16::MAX]));
                *detection = self.choose(&[unusual, unusual, Undetected, Trailed]);
            }
        }
        if self.draw_bool(0.02) {
            detections.resize(self.draw_below(4) as usize, SwitchDetection::Position(0));
        }
        let header = SwitchReportHeader {
            block,
            timestamp_ms: self.generate_timestamp(model),
            detection_timestamp_ms: self.generate_timestamp(model),
        };
        let report = SwitchReport {
            detections,
            executed_serial,
        };
        (header, report)
    }

    pub(super) fn generate_switch_command(&mut self, model: &Model) -> Command {
        let block = match self.draw_bool(0.03) {
            true => BlockId(model.configuration.layout.block_count()),
            false => self.draw_switch_block(model),
        };
        let switch_index = self.choose(&[0, 0, 0, 1, 1, 2]);
        let position_index = self.choose(&[0, 0, 0, 1, 1, 1, 2]);
        match self.draw_below(7) {
            6 => Command::Impose {
                id: RestrictionId(self.draw_below(self.restriction_id_count)),
                restriction: Restriction::Closure {
                    blocks: vec![block],
                },
            },
            0 => Command::ShowSwitches { block },
            1 | 2 => Command::MoveSwitch {
                block,
                switch_index,
                position_index,
            },
            _ => Command::ClampSwitch {
                block,
                switch_index,
                position_index: self.draw_bool(0.6).then_some(position_index),
            },
        }
    }
}
