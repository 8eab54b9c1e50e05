//! Follows the switches through a replay, to tell what each input changed.

use std::collections::BTreeMap;

use serde::Serialize;
use vumara_authority::{
    BlockId, Command, Layout, Serial, SwitchDetection, SwitchRecord, SwitchReply, SwitchReport,
};

/// What has happened to a switch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SwitchEvent {
    /// Its controller was told to move it to the position.
    Commanded,
    /// It is reported at rest in the position.
    Detected,
    /// It is reported in no position, as during a movement.
    Undetected,
    /// It is reported as forced open.
    Trailed,
    /// Two dispatchers have clamped it in the position.
    Clamped,
    /// Two dispatchers, or a report of another position, have ended its clamp.
    Unclamped,
}

/// One event of one switch, by the layout's names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct SwitchChange {
    /// The switch's block.
    pub block: String,
    /// The switch.
    pub switch: String,
    /// What has happened.
    pub event: SwitchEvent,
    /// The position that `event` refers to.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub position: Option<String>,
}

/// A switch's index, its event, and the index of that event's position.
type IndexedChange = (u16, SwitchEvent, Option<u16>);

#[derive(Default)]
struct BlockState {
    /// Empty if they are unknown.
    detections: Vec<SwitchDetection>,
    /// The position of each clamped switch.
    clamps: BTreeMap<u16, u16>,
    /// That of the last command with positions that the controller was given.
    commanded_serial: Option<Serial>,
}

#[derive(Default)]
pub(super) struct SwitchTracker(BTreeMap<BlockId, BlockState>);

fn convert_detection(switch_index: u16, detection: SwitchDetection) -> IndexedChange {
    match detection {
        SwitchDetection::Position(index) => (switch_index, SwitchEvent::Detected, Some(index)),
        SwitchDetection::Undetected => (switch_index, SwitchEvent::Undetected, None),
        SwitchDetection::Trailed => (switch_index, SwitchEvent::Trailed, None),
    }
}

/// The rules must have accepted the indexes of `changes`.
fn name_changes(layout: &Layout, block: BlockId, changes: &[IndexedChange]) -> Vec<SwitchChange> {
    let name_change = |&(switch_index, event, position_index): &IndexedChange| {
        let switch = &layout.block_switches(block)[usize::from(switch_index)];
        SwitchChange {
            block: layout.block_name(block).to_owned(),
            switch: switch.name.clone(),
            event,
            position: position_index.map(|it| switch.positions[usize::from(it)].clone()),
        }
    };
    changes.iter().map(name_change).collect()
}

impl SwitchTracker {
    pub fn new(records: &[SwitchRecord]) -> Self {
        let convert_record = |record: &SwitchRecord| BlockState {
            detections: (record.observation.clone()).map_or_else(Vec::new, |it| it.detections),
            clamps: (record.clamps.iter())
                .map(|it| (it.switch_index, it.position_index))
                .collect(),
            commanded_serial: None,
        };
        Self(
            records
                .iter()
                .map(|it| (it.block, convert_record(it)))
                .collect(),
        )
    }

    /// Returns every known detection and clamp.
    pub fn describe_state(&self, layout: &Layout) -> Vec<SwitchChange> {
        let describe_block = |(&block, state): (&BlockId, &BlockState)| {
            let detections = (0..).zip(&state.detections);
            let detections = detections.map(|(index, &it)| convert_detection(index, it));
            let clamps = state.clamps.iter();
            let clamps = clamps.map(|(&index, &it)| (index, SwitchEvent::Clamped, Some(it)));
            name_changes(layout, block, &Vec::from_iter(detections.chain(clamps)))
        };
        self.0.iter().flat_map(describe_block).collect()
    }

    /// Follows rule 31.
    pub fn record_report(
        &mut self,
        layout: &Layout,
        block: BlockId,
        report: &SwitchReport,
        reply: &SwitchReply,
    ) -> Vec<SwitchChange> {
        let (state, mut changes) = (self.0.entry(block).or_default(), Vec::new());
        if *reply == SwitchReply::Mismatch {
            state.detections.clear();
            return Vec::new();
        }
        for (index, &detection) in (0..).zip(&report.detections) {
            if state.detections.get(usize::from(index)) != Some(&detection) {
                changes.push(convert_detection(index, detection));
            }
            if let SwitchDetection::Position(position_index) = detection
                && (state.clamps.get(&index)).is_some_and(|&it| it != position_index)
            {
                state.clamps.remove(&index);
                changes.push((index, SwitchEvent::Unclamped, None));
            }
        }
        state.detections.clone_from(&report.detections);
        if let SwitchReply::Execute(command) = reply
            && !command.positions.is_empty()
            && state.commanded_serial.replace(command.serial) != Some(command.serial)
        {
            changes.extend((command.positions.iter()).map(|it| {
                (
                    it.switch_index,
                    SwitchEvent::Commanded,
                    Some(it.position_index),
                )
            }));
        }
        name_changes(layout, block, &changes)
    }

    /// Follows rule 34 for a `command` that took effect.
    pub fn record_command(&mut self, layout: &Layout, command: &Command) -> Vec<SwitchChange> {
        let &Command::ClampSwitch {
            block,
            switch_index,
            position_index,
        } = command
        else {
            return Vec::new();
        };
        let clamps = &mut self.0.entry(block).or_default().clamps;
        let (previous_index, event) = match position_index {
            Some(index) => (clamps.insert(switch_index, index), SwitchEvent::Clamped),
            None => (clamps.remove(&switch_index), SwitchEvent::Unclamped),
        };
        let change =
            (previous_index != position_index).then_some((switch_index, event, position_index));
        name_changes(layout, block, change.as_slice())
    }
}
