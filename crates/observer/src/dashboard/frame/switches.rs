//! The switches of a frame: their alarms, their flags on the map, and the trains that they stop.

use std::collections::BTreeMap;

use serde_json::{Value, json};
use vumara_authority::{BlockId, SegmentId, Serial, SwitchRecord, Ticket};

use super::alarms::Alarm;
use super::{Frame, escape_text};
use crate::dashboard::interface::{LINK_CLAMPED, LINK_FAILED, LINK_MOVING, LINK_UNSET};
use crate::dashboard::trains::Reason;
use crate::switches::{BlockSwitches, SwitchState, SwitchStatus};

/// A command that is pending for longer is an alarm. A movement takes seconds.
const MAX_COMMAND_AGE_MS: u64 = 30_000;

/// The serial of each block's pending command, and the batch time of its first frame.
#[derive(Default)]
pub struct PendingCommands(BTreeMap<BlockId, (Serial, u64)>);

impl PendingCommands {
    pub fn new(records: &[SwitchRecord], time_ms: u64, previous: Option<&Self>) -> Self {
        let find_entry = |record: &SwitchRecord| {
            let serial = record.command.as_ref()?.serial;
            let earlier = previous.and_then(|it| it.0.get(&record.block).copied());
            let entry = earlier.filter(|it| it.0 == serial);
            Some((record.block, entry.unwrap_or((serial, time_ms))))
        };
        Self(records.iter().filter_map(find_entry).collect())
    }

    fn is_overdue(&self, block: BlockId, time_ms: u64) -> bool {
        (self.0.get(&block)).is_some_and(|it| time_ms.saturating_sub(it.1) > MAX_COMMAND_AGE_MS)
    }
}

/// How many switches are in the states that an operator must know of.
#[derive(Clone, Copy, Debug, Default)]
pub struct SwitchCounts {
    /// It includes the switches whose command is overdue.
    pub failed_count: u64,
    pub clamped_count: u64,
}

/// What the switches add to a frame.
#[derive(Default)]
pub struct SwitchSummary {
    pub counts: SwitchCounts,
    /// The most urgent one of each block.
    pub alarms: Vec<(Alarm, BlockId)>,
    /// A byte per link, or none if no switch has a known state.
    pub link_flags: Vec<u8>,
}

fn describe_status(status: SwitchStatus<'_>) -> Value {
    json!({
        "name": escape_text(status.name),
        "state": status.state,
        "text": escape_text(&status.to_string()),
    })
}

/// Returns at most one alarm for each of a controlled block's switches.
fn list_alarms(states: impl Iterator<Item = SwitchState> + Clone, is_overdue: bool) -> Vec<Alarm> {
    let mut alarms = Vec::from_iter(states.clone().filter_map(|state| match state {
        SwitchState::Trailed => Some(Alarm::SwitchTrailed),
        SwitchState::WronglySet => Some(Alarm::SwitchWronglySet),
        SwitchState::Undetected => Some(Alarm::SwitchUndetected),
        SwitchState::Silent => Some(Alarm::ControllerSilent),
        SwitchState::Clamped => Some(Alarm::SwitchClamped),
        SwitchState::Moving | SwitchState::Commanded if is_overdue => Some(Alarm::SwitchOverdue),
        _ => None,
    }));
    // A command that the controller does not end leaves even a correctly set switch unproven.
    let has_failure = alarms.iter().any(|&it| it != Alarm::SwitchClamped);
    if is_overdue && !has_failure && states.clone().any(|it| it == SwitchState::Set) {
        alarms.push(Alarm::SwitchOverdue);
    }
    alarms
}

impl Frame {
    fn get_switches(&self, block: BlockId) -> BlockSwitches<'_> {
        let holder = self.holders[block.index()].map(|it| it.train);
        BlockSwitches::from_snapshot(
            &self.layout,
            &self.snapshot,
            block,
            holder,
            self.controls_switches,
        )
    }

    pub(super) fn summarize_switches(&self) -> SwitchSummary {
        let mut summary = SwitchSummary::default();
        if !self.controls_switches && self.snapshot.switches.is_empty() {
            return summary;
        }
        summary.link_flags = vec![0; self.layout.segment_count() as usize / 2];
        for block in self.layout.iter_live_blocks() {
            if !self.layout.block_switches(block).is_empty() {
                self.add_block(&mut summary, block);
            }
        }
        summary
    }

    fn add_block(&self, summary: &mut SwitchSummary, block: BlockId) {
        let statuses = Vec::from_iter(self.get_switches(block).iter_statuses());
        // Before control begins, a controller's reports only serve its commissioning.
        let states = (statuses.iter().map(|it| it.state)).filter(|_| self.controls_switches);
        let is_overdue = self.pending_commands.is_overdue(block, self.batch.time_ms);
        let alarms = list_alarms(states, is_overdue).into_iter();
        let clamps = alarms.clone().filter(|&it| it == Alarm::SwitchClamped);
        let clamped_count = clamps.count() as u64;
        let failed_count = alarms.len() as u64 - clamped_count;
        summary.counts.failed_count += failed_count;
        summary.counts.clamped_count += clamped_count;
        summary.alarms.extend(alarms.min().map(|it| (it, block)));

        let is_moving =
            |it: &SwitchStatus| matches!(it.state, SwitchState::Moving | SwitchState::Commanded);
        let block_flag = match (failed_count, clamped_count) {
            (1.., _) => LINK_FAILED,
            (_, 1..) => LINK_CLAMPED,
            _ if statuses.iter().any(is_moving) => LINK_MOVING,
            _ => 0,
        };
        let is_unset = |segment: SegmentId| {
            (self.layout.segment_switch_positions(segment).iter()).any(|needed| {
                let status = statuses[usize::from(needed.switch_index)];
                status
                    .position_index
                    .is_some_and(|it| it != needed.position_index)
            })
        };
        let list_links = || self.layout.block_segments(block).step_by(2);
        for segment in list_links().filter(|&it| is_unset(it)) {
            summary.link_flags[segment.index() / 2] = LINK_UNSET;
        }
        if let Some(segment) = list_links().min_by_key(|&it| is_unset(it)) {
            summary.link_flags[segment.index() / 2] |= block_flag;
        }
    }

    /// Returns the first block in which `ticket` needs another position of a clamped switch.
    pub(super) fn find_opposed_clamp(&self, ticket: &Ticket) -> Option<BlockId> {
        let records = &self.snapshot.switches;
        ticket.entries.iter().find_map(|entry| {
            let block = self.layout.segment_block(entry.segment);
            let record = &records[records.binary_search_by_key(&block, |it| it.block).ok()?];
            let needs = self.layout.segment_switch_positions(entry.segment);
            let is_opposed = record.clamps.iter().any(|clamp| {
                (needs.iter()).any(|it| {
                    it.switch_index == clamp.switch_index
                        && it.position_index != clamp.position_index
                })
            });
            is_opposed.then_some(block)
        })
    }

    pub(super) fn describe_switches(&self, block: BlockId) -> Value {
        self.get_switches(block)
            .iter_statuses()
            .map(describe_status)
            .collect()
    }

    /// Returns the switch for which a reply stops the holder of `block`, unless a stop order does.
    pub(super) fn explain_switch_stop(&self, block: BlockId) -> Option<Reason> {
        if !self.controls_switches || self.layout.block_switches(block).is_empty() {
            return None;
        }
        self.find_block_stop(block)
            .is_none()
            .then(|| Reason::Switch {
                block,
                switch: self
                    .get_switches(block)
                    .find_unproven_switch()
                    .map(describe_status),
            })
    }
}

#[cfg(test)]
mod tests {
    use vumara_authority::SwitchCommand;

    use super::SwitchState::{Clamped, Commanded, Moving, Set, Trailed};
    use super::*;

    #[test]
    fn a_command_is_overdue_30_s_after_the_first_frame_with_its_serial() {
        let (block, mut pending) = (BlockId(3), None);
        // Each frame has its time, the number of the pending serial, and the expected result.
        for (time_ms, number, is_overdue) in [
            (50_000, Some(1), false),
            (80_000, Some(1), false),
            (80_001, Some(1), true),
            (80_002, Some(2), false),
            (110_003, Some(2), true),
            (110_004, None, false),
        ] {
            let record = SwitchRecord {
                block,
                observation: None,
                command: number.map(|number| SwitchCommand {
                    serial: Serial { epoch: 0, number },
                    positions: Vec::new(),
                }),
                clamps: Vec::new(),
            };
            let next = PendingCommands::new(&[record], time_ms, pending.as_ref());
            let actual = next.is_overdue(block, time_ms);
            assert_eq!(actual, is_overdue, "time_ms={time_ms}");
            pending = Some(next);
        }
    }

    #[test]
    fn an_overdue_command_is_an_alarm_unless_every_switch_is_clamped() {
        let cases: [(&[SwitchState], _, _); 6] = [
            (&[Moving, Commanded, Set], false, json!([])),
            (&[Moving, Set], true, json!(["switch_overdue"])),
            (&[Commanded], true, json!(["switch_overdue"])),
            (&[Set, Set], true, json!(["switch_overdue"])),
            (&[Trailed, Set], true, json!(["switch_trailed"])),
            (&[Clamped], true, json!(["switch_clamped"])),
        ];
        for (states, is_overdue, expected) in cases {
            let actual = list_alarms(states.iter().copied(), is_overdue);
            assert_eq!(json!(actual), expected, "states={states:?}");
        }
    }
}
