//! Passes a replica's notifications to the trains and sensors that they name.

use vumara_protocol::frame::NotificationFrame;

use super::Client;
use crate::{ConnectionError, ConnectionId, DeviceHandle, Micros};

impl Client {
    /// Decides whether later connections subscribe to notifications, as they do by default. Without
    /// them, a device learns of a change only from its next input. `journal/notifications.md`
    /// measures the difference.
    pub fn set_notifications_enabled(&mut self, is_enabled: bool) {
        self.outbox.links.omits_subscription = !is_enabled;
    }

    pub(super) fn handle_notification(
        &mut self,
        now: Micros,
        connection: ConnectionId,
        frame: &NotificationFrame<'_>,
    ) -> Result<(), ConnectionError> {
        if !(self.outbox.links).admit_notifications(now, connection, frame.iter_devices().len()) {
            return Ok(());
        }
        for id in frame.iter_devices() {
            // Votes are discarded by group, so another group's connection must not cast any.
            let device = (self.find_device(id))
                .filter(|&device| with_session!(self, device, group) == connection.group)
                .ok_or(ConnectionError::UnexpectedFrame)?;
            let tally = with_session!(self, device, notifications.get_or_insert_default());
            let Some(height) = tally.add_vote(connection.replica, frame.height, frame.is_urgent)
            else {
                continue;
            };
            let outbox = &mut self.outbox;
            match device {
                DeviceHandle::Sensor(sensor) => {
                    outbox.heights.record_notification(now, height);
                    self.sensors[sensor.0 as usize].repeat_notified_report(now, outbox);
                }
                DeviceHandle::Train(train) => {
                    self.trains[train.0 as usize].repeat_notified_request(now, outbox)
                }
                DeviceHandle::Dispatcher(_) => {}
            }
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
