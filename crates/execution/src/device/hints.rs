//! Writes the executor's notifications and session hints to the connections that have subscribed.

use super::DeviceEndpoint;
use crate::ConnectionId;
use crate::handoff::OutgoingNotification;
use vumara_protocol::frame::{NotificationFrame, SessionHint};

impl DeviceEndpoint {
    pub(super) fn write_session_hints(&mut self, hints: &[(ConnectionId, SessionHint)]) {
        for &(id, hint) in hints {
            if (self.connections.get(id)).is_some_and(|it| it.subscription.has_session_hints) {
                self.write_sealed_frames(id, 1, |output| hint.write_frame(output));
            }
        }
    }

    /// Writes one frame per connection, height and urgency, after the answers in its buffer.
    pub(super) fn write_notifications(&mut self, notifications: &mut Vec<OutgoingNotification>) {
        notifications.retain(|outgoing| {
            let connection = self.connections.get(outgoing.connection);
            connection.is_some_and(|connection| connection.subscription.has_notifications)
        });
        notifications.sort_unstable();
        let get_frame = |it: &OutgoingNotification| (it.connection, it.height, it.is_urgent);
        let mut devices = Vec::new();
        for group in notifications.chunk_by(|left, right| get_frame(left) == get_frame(right)) {
            let (id, height, is_urgent) = get_frame(&group[0]);
            devices.clear();
            devices.extend(group.iter().map(|outgoing| outgoing.device));
            if self.write_sealed_frames(id, devices.len(), |output| {
                NotificationFrame::write_frames(output, height, is_urgent, &devices);
            }) {
                self.statistics.notification_count += devices.len() as u64;
            }
        }
    }
}
