//! Writes the executor's notifications and session hints to the connections that have subscribed.

use super::DeviceEndpoint;
use crate::ConnectionId;
use crate::handoff::OutgoingNotification;
use vumara_protocol::frame::{NotificationFrame, OccupationFrame, SessionHint};

impl DeviceEndpoint {
    pub(super) fn write_session_hints(&mut self, hints: &[(ConnectionId, SessionHint)]) {
        for &(id, hint) in hints {
            if (self.connections.get(id)).is_some_and(|it| it.subscription.has_session_hints) {
                self.write_sealed_frames(id, 1, |output| hint.write_frame(output));
            }
        }
    }

    /// Writes one frame per connection, height and kind, after the answers in its buffer.
    pub(super) fn write_notifications(&mut self, notifications: &mut Vec<OutgoingNotification>) {
        notifications.retain_mut(|outgoing| {
            let connection = self.connections.get(outgoing.connection);
            let subscription = connection.map(|it| it.subscription).unwrap_or_default();
            (outgoing.occupied_segment).take_if(|_| !subscription.has_occupations);
            subscription.has_notifications
        });
        notifications.sort_unstable();
        notifications.dedup();
        let get_frame = |it: &OutgoingNotification| {
            let is_occupation = it.occupied_segment.is_some();
            (it.connection, it.height, it.is_urgent, is_occupation)
        };
        for group in notifications.chunk_by(|left, right| get_frame(left) == get_frame(right)) {
            let (id, height, is_urgent, is_occupation) = get_frame(&group[0]);
            if self.write_sealed_frames(id, group.len(), |output| {
                if is_occupation {
                    let entries = (group.iter())
                        .filter_map(|outgoing| Some((outgoing.device, outgoing.occupied_segment?)));
                    OccupationFrame::write_frames(output, height, &Vec::from_iter(entries));
                } else {
                    let devices = Vec::from_iter(group.iter().map(|outgoing| outgoing.device));
                    NotificationFrame::write_frames(output, height, is_urgent, &devices);
                }
            }) {
                self.statistics.notification_count += group.len() as u64;
            }
        }
    }
}
