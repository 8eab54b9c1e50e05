//! What a client may do by itself after notifications, judged by what correct replicas have sent.

use crate::world::World;
use crate::{Check, Effect, MILLISECOND, Micros};
use std::collections::{BTreeMap, BTreeSet};
use vumara_authority::{Encoding, Request, SegmentId};
use vumara_client::Ticket;
use vumara_protocol::frame::ReplicaFrame;
use vumara_protocol::{DeviceId, Input};

/// The newest request that the application of a train has made.
struct OwnRequest {
    /// The incarnation of its process, and its ticket there.
    ticket: (u32, Ticket),
    /// The key generation and session of its last transmission.
    session: (u16, u32),
    /// Whether it has had an answer. A new session then gets only a repetition.
    is_settled: bool,
    path: Vec<SegmentId>,
    /// When any permission from it, or from its repetitions, must lapse.
    lapses_at: Micros,
}

#[derive(Default)]
struct DeviceRecord {
    /// The height and the urgency of each notification that a correct replica has sent.
    notifications: BTreeSet<(u64, bool)>,
    /// The segments of which a correct replica has sent an occupation.
    occupied_segments: BTreeSet<SegmentId>,
    observation_count: usize,
    request: Option<OwnRequest>,
    /// The height of the newest certified answer, unless a later input has been sent.
    answered_height: Option<u64>,
    /// When a correct replica has last greeted the client, and when the last request was sent. Events
    /// are recorded after all bytes of an instant, so their order within it is unknown.
    connected_at: Option<Micros>,
    requested_at: Micros,
}

#[derive(Default)]
pub(crate) struct RepetitionOracle(BTreeMap<DeviceId, DeviceRecord>);

impl RepetitionOracle {
    fn get_record(&mut self, device: DeviceId) -> &mut DeviceRecord {
        self.0.entry(device).or_default()
    }

    /// Records that the client of `device` has a new connection to a correct replica.
    pub(crate) fn record_connection(&mut self, device: DeviceId, now: Micros) {
        self.get_record(device).connected_at = Some(now);
    }

    /// Records that the newest input of `device`, which has `ticket`, has a certified answer.
    pub(crate) fn record_answer(&mut self, device: DeviceId, ticket: Ticket) {
        if let Some(own) = &mut self.get_record(device).request {
            own.is_settled |= own.ticket.1 == ticket;
        }
    }

    /// Records the notifications among the `frames` of a correct replica.
    pub(crate) fn record_frames(&mut self, mut frames: &[u8]) {
        while let Ok(Some(frame)) = ReplicaFrame::parse(&mut frames) {
            if let ReplicaFrame::Notification(frame) = frame {
                for device in frame.iter_devices() {
                    (self.get_record(device).notifications).insert((frame.height, frame.is_urgent));
                }
            } else if let ReplicaFrame::Occupation(frame) = frame {
                for (device, segment) in frame.iter_entries() {
                    let record = self.get_record(device);
                    record.occupied_segments.insert(SegmentId(segment));
                    // A client can count it as a notification.
                    record.notifications.insert((frame.height, true));
                }
            }
        }
    }
}

impl World {
    /// Checks the first transmission of a train's request.
    pub(crate) fn check_request(&mut self, ticket: (u32, Ticket), input: &Input) {
        let (now, header) = (self.now, input.header);
        let request = Request::decode(input.payload()).expect("the client encoded it");
        let path = request.get_path().to_vec();
        let lifetime_ms = (self.deployment.configuration.parameters).permission_lifetime_ms;
        let record = self.repetitions.get_record(header.device);
        let answered_height = record.answered_height.take();
        let has_new_connection =
            record.connected_at >= Some(std::mem::replace(&mut record.requested_at, now));
        let session = (header.generation, header.session);
        let is_repeated = |own: &&mut OwnRequest| {
            own.ticket == ticket && (own.is_settled || own.session == session)
        };
        let Some(own) = record.request.as_mut().filter(is_repeated) else {
            record.request = Some(OwnRequest {
                ticket,
                session,
                is_settled: false,
                path,
                lapses_at: now + lifetime_ms * MILLISECOND,
            });
            return;
        };
        let notified_height = record.notifications.last().map(|it| it.0);
        let is_reconnected =
            std::mem::replace(&mut own.session, session) != session || has_new_connection;
        let failure = if path != own.path {
            Some((Check::Repetition, format!("asks for path={path:?}")))
        } else if now >= own.lapses_at {
            let cause = format!("follows lapses_at={}", own.lapses_at);
            Some((Check::Repetition, cause))
        } else if answered_height.is_none()
            || (notified_height < answered_height && !is_reconnected)
        {
            let cause = format!(
                "follows answered_height={answered_height:?}, and correct replicas have sent \
                 notified_height={notified_height:?}"
            );
            Some((Check::NotificationLoad, cause))
        } else {
            None
        };
        self.count_effect(Effect::RepeatedRequest);
        if let Some((check, cause)) = failure {
            let message = format!("a repetition of {:?} {cause}", header.device);
            self.add_violation(check, message);
        }
    }

    /// Checks `deadline`, the end of the permission of `train` after its answer at `height`.
    pub(crate) fn check_permission_deadline(
        &mut self,
        train: DeviceId,
        height: u64,
        deadline: Micros,
    ) {
        let record = self.repetitions.get_record(train);
        record.answered_height = Some(height);
        let lapses_at = record.request.as_ref().map_or(0, |own| own.lapses_at);
        if deadline > lapses_at {
            let message = format!(
                "{train:?} is permitted until time_us={deadline}, and its application's request \
                 has lapses_at={lapses_at}"
            );
            self.add_violation(Check::Repetition, message);
        }
    }

    /// Checks that a correct replica has stated the occupation of `segment`, which `train` has applied.
    pub(crate) fn check_occupation(&mut self, train: DeviceId, segment: SegmentId) {
        self.count_effect(Effect::AppliedOccupation);
        if !(self.repetitions.get_record(train).occupied_segments).contains(&segment) {
            let message =
                format!("no correct replica has sent {train:?} that {segment:?} is occupied");
            self.add_violation(Check::NotificationLoad, message);
        }
    }

    /// Checks a client's request for a new observation of `sensor`.
    pub(crate) fn check_observation_request(&mut self, sensor: DeviceId) {
        self.count_effect(Effect::RequestedObservation);
        let record = self.repetitions.get_record(sensor);
        record.observation_count += 1;
        let (observation_count, notification_count) =
            (record.observation_count, record.notifications.len());
        // Liars can let a lower height count first, for which the observation is too old.
        let factor = if self.config.faulty.is_empty() { 1 } else { 2 };
        if observation_count > factor * notification_count {
            let message = format!(
                "{sensor:?} has observation_count={observation_count} requested, and correct \
                 replicas have sent notification_count={notification_count}"
            );
            self.add_violation(Check::NotificationLoad, message);
        }
    }
}
