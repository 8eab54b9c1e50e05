//! A token bucket per notified device.

use crate::watcher::Priority;
use std::collections::BTreeSet;
use vumara_consensus::Micros;
use vumara_protocol::DeviceId;
use vumara_protocol::prefetch::prefetch_item;

/// A device's bucket gains one token per interval.
pub const NOTIFICATION_INTERVAL_US: Micros = 100_000;

/// Returns how many notifications a device with a full bucket gets without delay. A higher priority
/// may take more tokens, so a flood of a lower one does not delay it.
fn get_burst_count(priority: Priority) -> u64 {
    match priority {
        Priority::Refresh => 4,
        Priority::Urgent => 8,
        Priority::Command => 12,
    }
}

#[derive(Default)]
pub(super) struct Pacer {
    /// When each device's bucket will be full.
    full_times: Vec<Micros>,
    /// By due time, which is equal for a device's notifications of one priority, so they merge.
    deferred: BTreeSet<(Micros, DeviceId, Priority)>,
}

impl Pacer {
    pub(super) fn grow_to(&mut self, device_count: u32) {
        self.full_times.resize(device_count as usize, 0);
    }

    #[inline]
    pub(super) fn prefetch_bucket(&self, device: DeviceId) {
        prefetch_item(&self.full_times, device.0 as usize);
    }

    /// Takes a token and returns true, or defers the notification until there is one.
    pub(super) fn take_token(&mut self, now: Micros, device: DeviceId, priority: Priority) -> bool {
        let result = self.try_take_token(now, device, priority);
        if let Err(due_time) = result {
            self.deferred.insert((due_time, device, priority));
        }
        result.is_ok()
    }

    /// Takes a token, or returns when there will be one.
    pub(super) fn try_take_token(
        &mut self,
        now: Micros,
        device: DeviceId,
        priority: Priority,
    ) -> Result<(), Micros> {
        let full_time = &mut self.full_times[device.0 as usize];
        let tolerance_us = (get_burst_count(priority) - 1) * NOTIFICATION_INTERVAL_US;
        let due_time = full_time.saturating_sub(tolerance_us);
        if now < due_time {
            return Err(due_time);
        }
        *full_time = now.max(*full_time).saturating_add(NOTIFICATION_INTERVAL_US);
        Ok(())
    }

    pub(super) fn next_deadline(&self) -> Option<Micros> {
        self.deferred.first().map(|&(due_time, ..)| due_time)
    }

    /// Removes a deferred notification that is due.
    pub(super) fn pop_due(&mut self, now: Micros) -> Option<(DeviceId, Priority)> {
        self.next_deadline().filter(|&due_time| due_time <= now)?;
        (self.deferred.pop_first()).map(|(_, device, priority)| (device, priority))
    }
}
