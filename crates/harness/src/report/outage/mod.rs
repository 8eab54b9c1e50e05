//! The intervals without a quorum, whose waits are excluded, and the recovery after each.

mod schedule;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use vumara_load::{SLOT_US, WaitSlot};

pub use schedule::{ScheduleClock, find_outages};

/// Service has recovered when waits are below this again.
const DEADLINE_US: u64 = 1_000_000;

/// An interval in which the schedule leaves fewer than 5 correct replicas running and connected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outage {
    pub start_us: u64,
    /// The heal, or the start of the fifth process.
    pub heal_us: Option<u64>,
    /// The end of the fixed allowance after `heal_us`.
    pub end_us: Option<u64>,
}

impl Outage {
    /// Returns the outage of a `recover` fault.
    pub fn from_disaster(loss_us: u64, installed_us: Option<u64>) -> Self {
        Self {
            start_us: loss_us,
            heal_us: installed_us,
            end_us: installed_us.map(|time_us| time_us + schedule::START_ALLOWANCE_US),
        }
    }

    /// Returns the outage and its allowance.
    pub fn get_excluded_us(&self) -> Range<u64> {
        self.start_us..self.end_us.unwrap_or(u64::MAX)
    }

    /// Returns the outage without its allowance.
    pub fn get_unhealed_us(&self) -> Range<u64> {
        self.start_us..self.heal_us.unwrap_or(u64::MAX)
    }
}

/// What became of the inputs that were scheduled in one time slot.
#[derive(Clone, Copy, Debug, Default)]
pub struct SlotOutcome {
    pub max_wait_us: u64,
    /// When the last of them was answered, or the run ended.
    pub last_completion_us: u64,
    pub has_unanswered: bool,
}

/// How service resumed after one outage. It is reported, and excludes no wait.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recovery {
    /// `None` if the outage never healed.
    pub duration_us: Option<u64>,
    /// If false, the next outage or the end of the run came first, and the duration is a lower bound.
    pub is_complete: bool,
}

/// Returns one recovery per outage. `slots` is keyed by the start of each slot.
pub fn measure_recoveries(outages: &[Outage], slots: &BTreeMap<u64, SlotOutcome>) -> Vec<Recovery> {
    let measure_recovery = |(index, outage): (usize, &Outage)| {
        let Some(heal_us) = outage.heal_us else {
            return Recovery {
                duration_us: None,
                is_complete: false,
            };
        };
        let next_start_us = outages
            .get(index + 1)
            .map_or(u64::MAX, |next| next.start_us);
        let mut recovered_us = heal_us;
        let mut has_unanswered = false;
        for (&start_us, slot) in slots {
            if start_us >= recovered_us.min(next_start_us) {
                break;
            }
            if start_us < heal_us || slot.max_wait_us >= DEADLINE_US || slot.has_unanswered {
                recovered_us = recovered_us.max(slot.last_completion_us);
                has_unanswered |= slot.has_unanswered;
            }
        }
        let end_us = recovered_us.min(next_start_us);
        Recovery {
            duration_us: Some(end_us.saturating_sub(heal_us)),
            is_complete: recovered_us <= next_start_us && !has_unanswered,
        }
    };
    outages.iter().enumerate().map(measure_recovery).collect()
}

/// Returns whether the waits of the slot at `start_us` overlap an outage or its allowance. A slot
/// that extends beyond the allowance counts.
pub fn is_excluded(outages: &[Outage], start_us: u64, slot: &WaitSlot) -> bool {
    outages
        .iter()
        .map(Outage::get_excluded_us)
        .any(|excluded_us| {
            start_us + SLOT_US <= excluded_us.end && excluded_us.start < slot.last_completion_us
        })
}

/// Returns the longest time that an input of the slot at `start_us` waited outside all of
/// `excused_us`, which ascend by their start. It can be too high by the slot's length.
pub fn measure_unexcused_wait_us(excused_us: &[Range<u64>], start_us: u64, slot: &WaitSlot) -> u64 {
    let end_us = slot.last_completion_us;
    let (mut from_us, mut longest_us) = (start_us, 0);
    for interval in excused_us
        .iter()
        .take_while(|interval| interval.start < end_us)
    {
        longest_us = longest_us.max(interval.start.saturating_sub(from_us));
        from_us = from_us.max(interval.end);
    }
    (longest_us.max(end_us.saturating_sub(from_us))).min(slot.max_wait_us)
}

/// Returns whether the slot's unanswered inputs were still waiting outside every outage when the
/// drain ended.
pub fn ends_outside_outages(outages: &[Outage], slot: &WaitSlot) -> bool {
    !(outages.iter()).any(|outage| outage.get_excluded_us().contains(&slot.last_completion_us))
}
