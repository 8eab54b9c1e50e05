//! Lets the unchanged reports of a small group share a write, in an area with many sensors.
//!
//! A packet costs a replica 12 µs, and a report within one 0.2 µs. So a group waits for as long as
//! keeps a replica at `REPORT_PACKET_RATE`, if all sensors were in groups of its size. Any other
//! input takes the waiting reports along.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::Connections;
use crate::{GroupId, Micros};

/// Per second and replica. They take 0.4 cores.
const REPORT_PACKET_RATE: u64 = 32_000;
/// It adds to the longest wait of an unchanged report.
const MAX_HOLD_US: Micros = 25_000;
/// A group that would wait for less is so large that its packets do not matter.
const MIN_HOLD_US: Micros = 4_000;

#[derive(Default)]
pub(super) struct Holds {
    /// By how much the report interval is too short for a packet per report.
    excess_us: Micros,
    /// When each group's staged reports are due. An entry may have been overtaken by a write.
    due_times: BinaryHeap<Reverse<(Micros, GroupId)>>,
}

impl Holds {
    /// Starts a wait of `group`, which has `device_count` devices. Returns its end, if it has one.
    #[inline]
    pub(super) fn begin_hold(
        &mut self,
        now: Micros,
        group: GroupId,
        device_count: usize,
    ) -> Option<Micros> {
        let hold_us = (self.excess_us / device_count as Micros).min(MAX_HOLD_US);
        let due_us = (hold_us >= MIN_HOLD_US).then_some(now + hold_us)?;
        self.due_times.push(Reverse((due_us, group)));
        Some(due_us)
    }

    pub(super) fn next_deadline(&self) -> Option<Micros> {
        self.due_times.peek().map(|Reverse((due_us, _))| *due_us)
    }
}

impl Connections {
    /// Sets the size of the area, whose `sensor_count` sensors each report every `interval_ms`.
    pub(crate) fn set_report_rate(&mut self, sensor_count: u32, interval_ms: u64) {
        let period_us = u64::from(sensor_count) * 1_000_000 / REPORT_PACKET_RATE;
        self.holds.excess_us = period_us.saturating_sub(interval_ms.saturating_mul(1_000));
    }

    /// Writes the reports that are due by `time_us`, and returns whether there were any.
    pub(crate) fn write_held_reports(&mut self, time_us: Micros) -> bool {
        let mut has_written = false;
        while let Some(&Reverse((due_us, group))) = self.holds.due_times.peek()
            && due_us <= time_us
        {
            self.holds.due_times.pop();
            if self.groups[group.0 as usize].staged.held_until_us == Some(due_us) {
                self.write_staged_inputs(group);
                has_written = true;
            }
        }
        has_written
    }
}
