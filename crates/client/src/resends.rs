//! Decides when each device is checked for a resend, and bounds the load that resends add.

use std::collections::VecDeque;

use vumara_protocol::InputHeader;

use crate::timing::{
    MAX_RESEND_TIMEOUT_US, RESEND_BUDGET_PERIOD_US, RESEND_TIMEOUT_US, SWEEP_INTERVAL_US,
};
use crate::{DeviceHandle, Micros};

/// So many that only a client whose resends are a load, a gateway, follows its latency quickly.
const LATENCY_SAMPLE_COUNT: Micros = 1_024;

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

    /// Returns how many unanswered devices one sweep handles, in a client with `device_count`.
    pub(crate) fn get_budget(self, device_count: usize) -> usize {
        let min_budget = match self {
            Self::Urgent => 256,
            Self::Routine => 16,
        };
        min_budget.max(device_count / (RESEND_BUDGET_PERIOD_US / SWEEP_INTERVAL_US) as usize)
    }
}

#[derive(Default)]
pub(crate) struct ResendQueues {
    /// By priority, the times of the checks in ascending order. A queue lists a device at most once.
    queues: [VecDeque<(Micros, DeviceHandle)>; 2],
    pub(crate) device_count: usize,
    /// When the last certified answer to any sensor arrived.
    pub(crate) acknowledged_us: Micros,
    /// The time up to which the resends of unchanged reports have spent their rate.
    spent_until_us: Micros,
    /// The sum over about [`LATENCY_SAMPLE_COUNT`] recent waits for an answer.
    latency_sum_us: Micros,
}

impl ResendQueues {
    #[inline]
    pub(crate) fn record_latency(&mut self, latency_us: Micros) {
        self.latency_sum_us += latency_us.min(MAX_RESEND_TIMEOUT_US);
        self.latency_sum_us -= self.latency_sum_us / LATENCY_SAMPLE_COUNT;
    }

    /// Returns how long an answer may take. If all are slow, resends would only add to the cause.
    pub(crate) fn get_timeout(&self) -> Micros {
        (3 * self.latency_sum_us / LATENCY_SAMPLE_COUNT)
            .clamp(RESEND_TIMEOUT_US, MAX_RESEND_TIMEOUT_US)
    }

    #[inline]
    pub(crate) fn push_device(&mut self, now: Micros, priority: Priority, device: DeviceHandle) {
        self.queues[priority as usize].push_back((now + RESEND_TIMEOUT_US, device));
    }

    #[inline]
    pub(crate) fn pop_due(&mut self, now: Micros, priority: Priority) -> Option<DeviceHandle> {
        let entry = self.queues[priority as usize].pop_front_if(|entry| entry.0 <= now);
        entry.map(|(_, device)| device)
    }

    #[inline]
    pub(crate) fn peek_device(&self, priority: Priority, index: usize) -> Option<DeviceHandle> {
        let entry = self.queues[priority as usize].get(index);
        entry.map(|entry| entry.1)
    }

    /// Returns whether an input may be resent now. A short loss is repaired from the burst of one
    /// sweep, and lasting overload gets the same rate per device from small and large clients.
    pub(crate) fn admit_resend(&mut self, now: Micros, priority: Priority) -> bool {
        if priority == Priority::Urgent {
            return true;
        }
        let interval_us = RESEND_BUDGET_PERIOD_US / self.device_count.max(1) as Micros;
        let burst_us = priority.get_budget(self.device_count) as Micros * interval_us;
        let is_admitted = self.spent_until_us <= now + burst_us;
        if is_admitted {
            self.spent_until_us = self.spent_until_us.max(now) + interval_us;
        }
        is_admitted
    }

    pub(crate) fn next_deadline(&self) -> Option<Micros> {
        let fronts = self.queues.iter().filter_map(VecDeque::front);
        fronts.map(|entry| entry.0).min()
    }
}
