//! The state of switches by the layout's names, for the control room, the console and the audit.

use std::fmt;

use serde::Serialize;
use vumara_authority::{
    BlockId, Layout, SegmentId, Snapshot, SwitchDetection, SwitchPosition, SwitchRecord, TrainId,
};

/// What is known of one switch. The failures come first, in descending order of urgency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SwitchState {
    /// A vehicle has forced it open.
    Trailed,
    /// The block's holder needs another position, and no command is pending.
    WronglySet,
    /// It is in no position, and no command is pending.
    Undetected,
    /// Its controller has no recent report.
    Silent,
    /// Staff have secured it.
    Clamped,
    /// It is in no position, and a command is pending.
    Moving,
    /// A command for another position is pending.
    Commanded,
    /// It is at rest and locked.
    Set,
    /// It has no recent report, and the cluster does not control switches.
    Uncontrolled,
}

impl SwitchState {
    /// Whether the switch stays unusable until it is repaired or clamped.
    pub fn is_failure(self) -> bool {
        self < Self::Clamped
    }
}

/// One switch. Its `Display` is the state, without the name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct SwitchStatus<'a> {
    /// Its name in its block.
    pub name: &'a str,
    /// Its state.
    pub state: SwitchState,
    /// The position in which it is clamped, or else detected.
    pub position: Option<&'a str>,
    /// The position that the pending command or else the block's holder needs, if that is another.
    pub target: Option<&'a str>,
    /// The index of `position`.
    #[serde(skip)]
    pub position_index: Option<u16>,
}

impl fmt::Display for SwitchStatus<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let position = self.position.unwrap_or_default();
        match self.state {
            SwitchState::Trailed => write!(formatter, "FAILED: trailed"),
            SwitchState::WronglySet => write!(formatter, "FAILED: set to {position}"),
            SwitchState::Undetected => write!(formatter, "FAILED: no detection"),
            SwitchState::Silent => write!(formatter, "FAILED: its controller is silent"),
            SwitchState::Clamped => write!(formatter, "clamped in {position}"),
            SwitchState::Moving => write!(formatter, "moving"),
            SwitchState::Commanded | SwitchState::Set => write!(formatter, "set to {position}"),
            SwitchState::Uncontrolled => write!(formatter, "not controlled"),
        }?;
        match (self.state, self.target) {
            (_, None) => Ok(()),
            (SwitchState::Moving, Some(target)) => write!(formatter, " to {target}"),
            (SwitchState::Commanded, Some(target)) => write!(formatter, ", commanded to {target}"),
            (_, Some(target)) => write!(formatter, ", but {target} is needed"),
        }
    }
}

/// The switches of one block.
#[derive(Clone, Copy)]
pub struct BlockSwitches<'a> {
    /// It must contain `block`.
    pub layout: &'a Layout,
    /// The block.
    pub block: BlockId,
    /// The block's stored state, if it has any.
    pub record: Option<&'a SwitchRecord>,
    /// Whether the cluster controls switches.
    pub is_controlled: bool,
    /// The block's segment in its holder's path.
    pub held_segment: Option<SegmentId>,
}

fn find_position(positions: &[SwitchPosition], switch_index: usize) -> Option<u16> {
    (positions.iter())
        .find(|it| usize::from(it.switch_index) == switch_index)
        .map(|it| it.position_index)
}

impl<'a> BlockSwitches<'a> {
    /// `holder` is the train that holds `block` in `snapshot`.
    pub fn from_snapshot(
        layout: &'a Layout,
        snapshot: &'a Snapshot,
        block: BlockId,
        holder: Option<TrainId>,
        is_controlled: bool,
    ) -> Self {
        let index = (snapshot.switches).binary_search_by_key(&block, |it| it.block);
        let path = holder.map_or(&[][..], |train| &snapshot.trains[train.0 as usize].path);
        Self {
            layout,
            block,
            record: index.ok().map(|index| &snapshot.switches[index]),
            is_controlled,
            held_segment: layout.block_segments(block).find(|it| path.contains(it)),
        }
    }

    /// Returns the status of each switch, by index.
    pub fn iter_statuses(self) -> impl Iterator<Item = SwitchStatus<'a>> {
        let (record, needed) = (self.record, self.get_needed_positions());
        let switches = self.layout.block_switches(self.block).iter().enumerate();
        switches.map(move |(index, switch)| {
            let detection = record.and_then(|it| it.observation.as_ref()?.detections.get(index));
            let clamp = record.and_then(|it| find_position(&it.clamps, index));
            let position_index = clamp.or(match detection {
                Some(&SwitchDetection::Position(position_index)) => Some(position_index),
                _ => None,
            });
            let command = record.and_then(|it| it.command.as_ref());
            let commanded = command.and_then(|it| find_position(&it.positions, index));
            let target_index = (commanded.or(find_position(needed, index)))
                .filter(|&it| Some(it) != position_index);
            let state = match detection {
                _ if clamp.is_some() => SwitchState::Clamped,
                None if self.is_controlled => SwitchState::Silent,
                None => SwitchState::Uncontrolled,
                Some(SwitchDetection::Trailed) => SwitchState::Trailed,
                Some(SwitchDetection::Undetected) if command.is_some() => SwitchState::Moving,
                Some(SwitchDetection::Undetected) => SwitchState::Undetected,
                Some(_) if target_index.is_none() => SwitchState::Set,
                Some(_) if commanded.is_some() => SwitchState::Commanded,
                Some(_) => SwitchState::WronglySet,
            };
            let get_name = |index: u16| Some(switch.positions.get(usize::from(index))?.as_str());
            SwitchStatus {
                name: &switch.name,
                state,
                position: position_index.and_then(get_name),
                target: target_index.and_then(get_name),
                position_index,
            }
        })
    }

    /// Returns the switch that best explains why `held_segment` is not proven (rule 33), or `None`
    /// if it is proven.
    pub fn find_unproven_switch(self) -> Option<SwitchStatus<'a>> {
        let is_unsettled =
            (self.record).is_none_or(|it| it.command.is_some() || it.observation.is_none());
        let is_cause = |status: &SwitchStatus| {
            status.target.is_some() || (is_unsettled && status.state != SwitchState::Clamped)
        };
        (self.iter_statuses().filter(is_cause))
            .min_by_key(|status| (status.target.is_none(), status.state))
            .filter(|_| self.is_controlled)
    }

    fn get_needed_positions(self) -> &'a [SwitchPosition] {
        (self.held_segment.filter(|_| self.is_controlled))
            .map_or(&[], |segment| self.layout.segment_switch_positions(segment))
    }
}

#[cfg(test)]
mod tests {
    use vumara_authority::SwitchDetection::{Position, Trailed, Undetected};
    use vumara_authority::{Serial, SwitchCommand, SwitchObservation};

    use super::*;

    const LAYOUT: &str = r#"{
        "format": "vumara-layout", "version": 4,
        "boundaries": [{"name": "toe", "x_m": 0, "y_m": 0}, {"name": "a", "x_m": 60, "y_m": 0},
                       {"name": "b", "x_m": 60, "y_m": 9}],
        "blocks": [{"name": "J", "length_m": 60, "links": [["toe", "a"], ["toe", "b"]],
            "switches": [{"name": "S1", "positions": ["normal", "reverse"]}],
            "link_details": [{"switch_positions": [{"switch": "S1", "position": "normal"}]},
                             {"switch_positions": [{"switch": "S1", "position": "reverse"}]}]}]
    }"#;

    #[test]
    fn each_state_is_described_and_explains_an_unproven_segment() {
        let layout = Layout::from_bytes(LAYOUT.as_bytes()).unwrap();
        let to_positions = |position_index| {
            vec![SwitchPosition {
                switch_index: 0,
                position_index,
            }]
        };
        // The holder needs `reverse`. Each case has the detection, the command and the clamp.
        #[rustfmt::skip]
        let cases = [
            (Some(Position(1)), None, None, "set to reverse", true),
            (Some(Position(1)), Some(1), None, "set to reverse", false),
            (Some(Position(0)), Some(1), None, "set to normal, commanded to reverse", false),
            (Some(Undetected), Some(1), None, "moving to reverse", false),
            (Some(Position(0)), None, None, "FAILED: set to normal, but reverse is needed", false),
            (Some(Undetected), None, None, "FAILED: no detection, but reverse is needed", false),
            (Some(Trailed), Some(1), None, "FAILED: trailed, but reverse is needed", false),
            (None, None, None, "FAILED: its controller is silent, but reverse is needed", false),
            (None, None, Some(1), "clamped in reverse", true),
            (Some(Trailed), None, Some(0), "clamped in normal, but reverse is needed", false),
        ];
        for (detection, command, clamp, expected_text, is_proven) in cases {
            let record = SwitchRecord {
                block: BlockId(0),
                observation: detection.map(|it| SwitchObservation {
                    date_ms: 0,
                    detections: vec![it],
                }),
                command: command.map(|it| SwitchCommand {
                    serial: Serial::default(),
                    positions: to_positions(it),
                }),
                clamps: clamp.map_or_else(Vec::new, to_positions),
            };
            let mut switches = BlockSwitches {
                layout: &layout,
                block: record.block,
                record: Some(&record),
                is_controlled: true,
                held_segment: Some(SegmentId(2)),
            };
            let status = switches.iter_statuses().next().unwrap();
            assert_eq!(status.to_string(), expected_text);
            assert_eq!(status.state.is_failure(), expected_text.contains("FAILED"));
            let expected = (!is_proven).then_some(status);
            assert_eq!(switches.find_unproven_switch(), expected, "{expected_text}");
            switches.is_controlled = false;
            assert_eq!(switches.find_unproven_switch(), None);
        }
    }
}
