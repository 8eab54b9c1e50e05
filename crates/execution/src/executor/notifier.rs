//! Paces the notifications that the state's watcher finds, and routes them to connections.

use super::pacer::Pacer;
use super::routes::Routes;
use crate::handoff::OutgoingNotification;
use crate::watcher::Priority;
use crate::{Outbox, StateMachine};
use std::cmp::Reverse;
use vumara_authority::TrainId;
use vumara_consensus::Micros;
use vumara_protocol::DeviceClass;
use vumara_protocol::prefetch::PREFETCH_DISTANCE;

#[derive(Default)]
pub(super) struct Notifier {
    pacer: Pacer,
    pub(super) deferred_count: u64,
}

impl Notifier {
    /// Forgets all buckets and deferred notifications.
    pub(super) fn reset_pacer(&mut self) {
        self.pacer = Pacer::default();
    }

    pub(super) fn next_deadline(&self) -> Option<Micros> {
        self.pacer.next_deadline()
    }

    /// Adds the new and the deferred notifications that are due to `outboxes`, or discards them all.
    pub(super) fn send_notifications(
        &mut self,
        now: Micros,
        state: &mut StateMachine,
        routes: &Routes,
        outboxes: Option<&mut [Outbox]>,
    ) {
        let (roster, height) = (state.chain().current().roster, state.last_batch().height);
        let Some(watcher) = state.watcher_mut() else {
            return;
        };
        self.pacer.grow_to(roster.device_count());
        let get_device = |train: TrainId| roster.get_device_id(DeviceClass::Train(train.0));
        let mut occupations = Vec::new();
        for occupation in watcher.watches.take_occupations() {
            if let Some(device) = get_device(occupation.train) {
                routes.prefetch_listener(device);
                match self.pacer.try_take_token(now, device, Priority::Urgent) {
                    Ok(()) => occupations.push((device, occupation.segment)),
                    Err(_) => (watcher.watches).outdate_train(occupation.train, Priority::Urgent),
                }
            }
        }
        let mut devices = watcher.take_outdated_devices(&roster);
        devices.extend(std::iter::from_fn(|| self.pacer.pop_due(now)));
        let Some(outboxes) = outboxes else {
            return;
        };
        let mut notify_listeners = |device, is_urgent, occupied_segment| {
            for connection in routes.iter_listeners(device) {
                let outbox = &mut outboxes[connection.thread_index()];
                outbox.notifications.push(OutgoingNotification {
                    connection,
                    height,
                    is_urgent,
                    occupied_segment,
                    device,
                });
            }
        };
        for (device, segment) in occupations {
            notify_listeners(device, true, Some(segment.0));
        }
        devices.sort_unstable_by_key(|&(device, priority)| (device, Reverse(priority)));
        devices.dedup_by_key(|(device, _)| *device);
        for (index, &(device, priority)) in devices.iter().enumerate() {
            if let Some(&(later_device, _)) = devices.get(index + PREFETCH_DISTANCE) {
                routes.prefetch_listener(later_device);
                self.pacer.prefetch_bucket(later_device);
            }
            let train = match roster.classify_device(device) {
                Some(DeviceClass::Train(train)) => Some(TrainId(train)),
                _ => None,
            };
            // The train may have requested again meanwhile.
            if train.is_some_and(|train| !watcher.watches.is_pending(train)) {
                continue;
            }
            if !self.pacer.take_token(now, device, priority) {
                self.deferred_count += 1;
                continue;
            }
            train.inspect(|&train| watcher.watches.mark_notified(train));
            let is_urgent = priority != Priority::Refresh || train.is_some();
            notify_listeners(device, is_urgent, None);
        }
    }
}
