//! Decides when each device is checked for a resend, and bounds the load that resends add.

use std::collections::VecDeque;

use vumara_protocol::InputHeader;

use crate::timing::{RESEND_BUDGET_PERIOD_US, RESEND_TIMEOUT_US, SWEEP_INTERVAL_US};
use crate::{DeviceHandle, Micros};

/// Each priority has its own queue and budget, so that no backlog of reports delays a request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Priority {
    /// An open, a request, a command or a changed report.
    Urgent,
    /// An unchanged report, which the next one supersedes.
    Routine,
}

impl Priority {
    pub(crate) const ALL: [Self; 2] = [Self::Urgent, Self::Routine];

    #[inline]
    pub(crate) fn of(header: &InputHeader) -> Self {
        Self::ALL[usize::from(header.is_unchanged_report())]
    }

    /// Returns the most resends per sweep of a client with `device_count` devices.
    pub(crate) fn get_budget(self, device_count: usize) -> usize {
        let min_budget = match self {
            Self::Urgent => 256,
            Self::Routine => 16,
        };
        min_budget.max(device_count / (RESEND_BUDGET_PERIOD_US / SWEEP_INTERVAL_US) as usize)
    }
}

/// By priority, the times of the checks in ascending order. A queue lists a device at most once.
#[derive(Default)]
pub(crate) struct ResendQueues([VecDeque<(Micros, DeviceHandle)>; 2]);

impl ResendQueues {
    #[inline]
    pub(crate) fn push_device(&mut self, now: Micros, priority: Priority, device: DeviceHandle) {
        self.0[priority as usize].push_back((now + RESEND_TIMEOUT_US, device));
    }

    #[inline]
    pub(crate) fn pop_due(&mut self, now: Micros, priority: Priority) -> Option<DeviceHandle> {
        let entry = self.0[priority as usize].pop_front_if(|entry| entry.0 <= now);
        entry.map(|(_, device)| device)
    }

    #[inline]
    pub(crate) fn peek_device(&self, priority: Priority, index: usize) -> Option<DeviceHandle> {
        self.0[priority as usize].get(index).map(|entry| entry.1)
    }

    pub(crate) fn next_deadline(&self) -> Option<Micros> {
        let fronts = self.0.iter().filter_map(VecDeque::front);
        fronts.map(|entry| entry.0).min()
    }
}
