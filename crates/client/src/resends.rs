//! The devices that wait for an answer, in the order in which a horizon can pass their inputs.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};

use vumara_protocol::InputHeader;

use crate::timing::RESEND_TIMEOUT_US;
use crate::{DeviceHandle, GroupId, Micros};

/// Each priority has its own queues, so that no backlog of reports delays a request.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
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
}

/// Devices by the time of their last transmission, which may have become later since.
pub(crate) type OverdueDevices = BinaryHeap<Reverse<(Micros, DeviceHandle)>>;

/// A device is listed at most once per priority. Nearly all are answered while in `recent`.
#[derive(Default)]
pub(crate) struct ResendQueues {
    /// By priority, when each device's input becomes overdue, in ascending order.
    recent: [VecDeque<(Micros, DeviceHandle)>; 2],
    /// No entry is empty.
    pub(crate) overdue: BTreeMap<(Priority, GroupId), OverdueDevices>,
}

impl ResendQueues {
    #[inline]
    pub(crate) fn push_device(&mut self, now: Micros, priority: Priority, device: DeviceHandle) {
        self.recent[priority as usize].push_back((now + RESEND_TIMEOUT_US, device));
    }

    #[inline]
    pub(crate) fn pop_due(&mut self, now: Micros, priority: Priority) -> Option<DeviceHandle> {
        let entry = self.recent[priority as usize].pop_front_if(|entry| entry.0 <= now);
        entry.map(|(_, device)| device)
    }

    #[inline]
    pub(crate) fn peek_device(&self, priority: Priority, index: usize) -> Option<DeviceHandle> {
        let entry = self.recent[priority as usize].get(index);
        entry.map(|entry| entry.1)
    }

    pub(crate) fn next_deadline(&self) -> Option<Micros> {
        let fronts = self.recent.iter().filter_map(VecDeque::front);
        let overdue = (!self.overdue.is_empty()).then_some(0);
        fronts.map(|entry| entry.0).chain(overdue).min()
    }
}
