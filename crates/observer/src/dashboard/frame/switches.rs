//! The switches of a frame: their alarms, their flags on the map, and the trains that they stop.

use std::collections::BTreeMap;

use serde_json::{Value, json};
use vumara_authority::{BlockId, Restriction, SegmentId, Serial, SwitchRecord};

use super::alarms::Alarm;
use super::{Frame, escape_text};
use crate::audit::get_restricted_blocks;
use crate::dashboard::interface::{LINK_CLAMPED, LINK_FAILED, LINK_MOVING, LINK_UNSET};
use crate::dashboard::trains::Reason;
use crate::switches::{BlockSwitches, SwitchState, SwitchStatus};

/// A command that is pending for longer is an alarm. A movement takes seconds.
const MAX_COMMAND_AGE_MS: u64 = 30_000;

/// The serial of each block's pending command, and the batch time of its first frame.
pub type PendingCommands = BTreeMap<BlockId, (Serial, u64)>;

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

impl Frame {
    pub(super) fn collect_pending_commands(&self, previous: Option<&Self>) -> PendingCommands {
        let find_entry = |record: &SwitchRecord| {
            let serial = record.command.as_ref()?.serial;
            let earlier = previous.and_then(|it| it.pending_commands.get(&record.block).copied());
            let entry = earlier.filter(|it| it.0 == serial);
            Some((record.block, entry.unwrap_or((serial, self.batch.time_ms))))
        };
        self.snapshot
            .switches
            .iter()
            .filter_map(find_entry)
            .collect()
    }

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

    fn find_switch_alarm(&self, block: BlockId, state: SwitchState) -> Option<Alarm> {
        let is_overdue = || {
            (self.pending_commands.get(&block))
                .is_some_and(|it| self.batch.time_ms.saturating_sub(it.1) > MAX_COMMAND_AGE_MS)
        };
        match state {
            // Before control begins, a controller's reports only serve its commissioning.
            _ if !self.controls_switches => None,
            SwitchState::Trailed => Some(Alarm::SwitchTrailed),
            SwitchState::WronglySet => Some(Alarm::SwitchWronglySet),
            SwitchState::Undetected => Some(Alarm::SwitchUndetected),
            SwitchState::Silent => Some(Alarm::ControllerSilent),
            SwitchState::Clamped => Some(Alarm::SwitchClamped),
            SwitchState::Moving | SwitchState::Commanded if is_overdue() => {
                Some(Alarm::SwitchOverdue)
            }
            _ => None,
        }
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
        let alarms = (statuses.iter()).filter_map(|it| self.find_switch_alarm(block, it.state));
        let clamped_count = alarms
            .clone()
            .filter(|&it| it == Alarm::SwitchClamped)
            .count() as u64;
        let failed_count = alarms.clone().count() as u64 - clamped_count;
        summary.counts.failed_count += failed_count;
        summary.counts.clamped_count += clamped_count;
        summary.alarms.extend(alarms.min().map(|it| (it, block)));

        let is_moving =
            |it: &SwitchStatus| matches!(it.state, SwitchState::Moving | SwitchState::Commanded);
        let mut block_flag = match (failed_count, clamped_count) {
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
        for segment in self.layout.block_segments(block).step_by(2) {
            summary.link_flags[segment.index() / 2] =
                std::mem::take(&mut block_flag) | if is_unset(segment) { LINK_UNSET } else { 0 };
        }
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
        let has_stop_order = self.snapshot.restrictions.iter().any(|record| {
            matches!(record.restriction, Restriction::StopBlocks { .. })
                && (get_restricted_blocks(&record.restriction).binary_search(&block)).is_ok()
        });
        (!has_stop_order).then(|| Reason::Switch {
            block,
            switch: self
                .get_switches(block)
                .find_unproven_switch()
                .map(describe_status),
        })
    }
}
