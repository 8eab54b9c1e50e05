//! Passes a replica's notifications and session hints to the devices that they name.
//!
//! A train repeats only while no request is unanswered, 4 times at once and then 10 times a second.
//! A sensor repeats a `Clear` that it observed in the last eighth of `report_max_age_ms`, one
//! repetition at a time, and a controller does so with any report.

use vumara_authority::SegmentId;
use vumara_protocol::DeviceId;
use vumara_protocol::frame::{NotificationFrame, OccupationFrame, SessionHint};

use super::Client;
use crate::voter::OccupationVote;
use crate::{ConnectionError, ConnectionId, DeviceHandle, Micros};

impl Client {
    /// Decides whether later connections subscribe to notifications, as they do by default. Without
    /// them, a device learns of a change only from its next input. `journal/notifications.md`
    /// measures the difference.
    pub fn set_notifications_enabled(&mut self, is_enabled: bool) {
        self.outbox.connections.omits_notifications = !is_enabled;
    }

    /// Votes are discarded by group, so another group's connection must not cast any.
    fn find_member(
        &self,
        connection: ConnectionId,
        id: DeviceId,
    ) -> Result<DeviceHandle, ConnectionError> {
        (self.find_device(id))
            .filter(|&device| with_session!(self, device, group) == connection.group)
            .ok_or(ConnectionError::UnexpectedFrame)
    }

    pub(super) fn handle_session_hint(
        &mut self,
        now: Micros,
        connection: ConnectionId,
        hint: SessionHint,
    ) -> Result<(), ConnectionError> {
        let device = self.find_member(connection, hint.device)?;
        let has_waiting_input = match device {
            DeviceHandle::Sensor(sensor) => self.sensors[sensor.0 as usize].is_deferred,
            DeviceHandle::Train(train) => self.trains[train.0 as usize].is_busy(),
            DeviceHandle::Dispatcher(it) => self.dispatchers[it.0 as usize].is_busy(),
            DeviceHandle::Controller(_) => true,
        };
        if has_waiting_input {
            let (replica, outbox) = (connection.replica, &mut self.outbox);
            with_session!(self, device, count_hint(now, replica, hint, outbox));
        }
        Ok(())
    }

    /// Counts `connection` as a notification of each train of its group.
    pub(super) fn record_new_connection(&mut self, now: Micros, connection: ConnectionId) {
        for &device in &self.group_members[connection.group.0 as usize] {
            if let DeviceHandle::Train(train) = device {
                let train = &mut self.trains[train.0 as usize];
                train.handle_connection(now, connection.replica, &mut self.outbox);
            }
        }
    }

    pub(super) fn handle_notification(
        &mut self,
        now: Micros,
        connection: ConnectionId,
        frame: &NotificationFrame<'_>,
    ) -> Result<(), ConnectionError> {
        if !(self.outbox.connections).admit_notifications(
            now,
            connection,
            frame.iter_devices().len(),
        ) {
            return Ok(());
        }
        (frame.iter_devices()).for_each(|id| self.prefetch_session(id));
        for id in frame.iter_devices() {
            let device = self.find_member(connection, id)?;
            let tally = with_session!(self, device, notifications.get_or_insert_default());
            let raised_height = tally.add_vote(connection.replica, frame.height, frame.is_urgent);
            let outbox = &mut self.outbox;
            match (device, raised_height) {
                (DeviceHandle::Sensor(sensor), _) => {
                    raised_height.inspect(|&it| outbox.heights.record_notification(now, it));
                    self.sensors[sensor.0 as usize].repeat_notified_report(now, outbox);
                }
                (DeviceHandle::Train(train), _) => {
                    self.trains[train.0 as usize].repeat_notified_request(now, outbox)
                }
                (DeviceHandle::Controller(controller), Some(height)) => {
                    outbox.heights.record_notification(now, height);
                    self.controllers[controller.0 as usize].repeat_notified_report(now, outbox);
                }
                _ => {}
            }
        }
        Ok(())
    }

    pub(super) fn handle_occupations(
        &mut self,
        now: Micros,
        connection: ConnectionId,
        frame: &OccupationFrame<'_>,
    ) -> Result<(), ConnectionError> {
        if !(self.outbox.connections).admit_notifications(
            now,
            connection,
            frame.iter_entries().len(),
        ) {
            return Ok(());
        }
        (frame.iter_entries()).for_each(|(id, _)| self.prefetch_session(id));
        for (id, segment) in frame.iter_entries() {
            let DeviceHandle::Train(train) = self.find_member(connection, id)? else {
                return Err(ConnectionError::UnexpectedFrame);
            };
            let vote = OccupationVote {
                replica: connection.replica,
                segment: SegmentId(segment),
                height: frame.height,
            };
            self.trains[train.0 as usize].handle_occupation(now, vote, &mut self.outbox);
        }
        Ok(())
    }

    /// Sends the repetitions that have waited for their train's rate limit.
    pub(super) fn send_delayed_repetitions(&mut self, now: Micros) {
        while let Some(&(due_us, train)) = self.outbox.delayed_repetitions.first()
            && due_us <= now
        {
            self.outbox.delayed_repetitions.pop_first();
            self.trains[train.0 as usize].repeat_notified_request(now, &mut self.outbox);
        }
    }
}
