//! Resends the inputs that the receipts show to be lost, and all inputs on a new connection.

use std::cmp::Reverse;

use vumara_protocol::ReplicaMask;
use vumara_protocol::frame::Receipt;
use vumara_protocol::prefetch::PREFETCH_DISTANCE;

use super::Client;
use crate::resends::{OverdueDevices, Priority};
use crate::timing::{RESEND_TIMEOUT_US, SWEEP_INTERVAL_US};
use crate::{ConnectionId, DeviceHandle, GroupId, Micros};

/// A group resends at most this many inputs of a priority per sweep, or those of all its devices
/// in [`RESEND_TIMEOUT_US`]. So the receipts show a backlog before the resends have made it long.
const MIN_RESENDS_PER_SWEEP: usize = 256;

impl Client {
    /// Calls `visit` with each device of `group`, whose unanswered inputs are then in the cache.
    pub(super) fn visit_members(
        &mut self,
        group: GroupId,
        mut visit: impl FnMut(&mut Self, DeviceHandle),
    ) {
        let members = std::mem::take(&mut self.group_members[group.0 as usize]);
        for (index, &device) in members.iter().enumerate() {
            if let Some(&later) = members.get(index + PREFETCH_DISTANCE) {
                with_session!(self, later, prefetch_state());
            }
            if let Some(&later) = members.get(index + PREFETCH_DISTANCE / 2) {
                with_session!(self, later, prefetch_newest_input());
            }
            visit(self, device);
        }
        self.group_members[group.0 as usize] = members;
    }

    pub(super) fn resend_on_connection(
        &mut self,
        now: Micros,
        connection: ConnectionId,
        priorities: &[Priority],
    ) {
        for &priority in priorities {
            let replicas = ReplicaMask::of(connection.replica);
            self.visit_members(connection.group, |client, device| {
                with_session!(
                    client,
                    device,
                    resend_input(now, replicas, priority, &mut client.outbox)
                );
            });
        }
    }

    /// Resends lost inputs with priority at once. Unchanged reports are paced by the sweeps.
    pub(super) fn handle_receipt(
        &mut self,
        now: Micros,
        connection: ConnectionId,
        receipt: Receipt,
    ) {
        let (group, outbox) = (connection.group, &mut self.outbox);
        outbox.connections.record_receipt(now, connection, receipt);
        outbox.heights.round_trip_us = outbox.connections.get_round_trip(group);
        let key = (Priority::Urgent, group);
        if let Some(mut devices) = outbox.resends.overdue.remove(&key) {
            self.resend_lost_inputs(now, group, Priority::Urgent, &mut devices);
            if !devices.is_empty() {
                self.outbox.resends.overdue.insert(key, devices);
            }
        }
    }

    pub(super) fn sweep_resends(&mut self, now: Micros) {
        for priority in Priority::ALL {
            let resends = &mut self.outbox.resends;
            while let Some(device) = resends.pop_due(now, priority) {
                if let Some(DeviceHandle::Sensor(later)) =
                    resends.peek_device(priority, PREFETCH_DISTANCE)
                {
                    self.sensors[later.0 as usize].session.prefetch_state();
                }
                if let Some(sent_us) = with_session!(self, device, check_resend_entry(priority)) {
                    let key = (priority, with_session!(self, device, group));
                    (resends.overdue.entry(key).or_default()).push(Reverse((sent_us, device)));
                }
            }
        }
        let mut overdue = std::mem::take(&mut self.outbox.resends.overdue);
        overdue.retain(|&(priority, group), devices| {
            self.resend_lost_inputs(now, group, priority, devices);
            !devices.is_empty()
        });
        self.outbox.resends.overdue = overdue;
    }

    /// Resends the inputs of `devices` that the horizon has passed, and asks for receipts if
    /// another one is overdue.
    fn resend_lost_inputs(
        &mut self,
        now: Micros,
        group: GroupId,
        priority: Priority,
        devices: &mut OverdueDevices,
    ) {
        let horizon_us = self.outbox.connections.get_horizon(group, priority);
        let sweep_count = (RESEND_TIMEOUT_US / SWEEP_INTERVAL_US) as usize;
        let device_count = self.group_members[group.0 as usize].len();
        let mut remaining_count = MIN_RESENDS_PER_SWEEP.max(device_count / sweep_count);
        while let Some(Reverse((listed_us, device))) = devices.pop() {
            if let Some(&Reverse((_, next))) = devices.peek() {
                with_session!(self, next, prefetch_state());
            }
            let Some(sent_us) = with_session!(self, device, check_resend_entry(priority)) else {
                continue;
            };
            with_session!(self, device, probe_if_unanswered(now, &mut self.outbox));
            devices.push(Reverse((sent_us, device)));
            if sent_us != listed_us {
                continue;
            }
            if sent_us >= horizon_us || remaining_count == 0 {
                if now + SWEEP_INTERVAL_US > sent_us + RESEND_TIMEOUT_US {
                    self.outbox.connections.request_receipts(now, group);
                }
                return;
            }
            with_session!(
                self,
                device,
                resend_lost_input(now, priority, &mut self.outbox)
            );
            remaining_count -= 1;
        }
    }
}
