//! Paces the notifications that the state's watcher finds, and routes them to connections.

use super::pacer::Pacer;
use super::routes::Routes;
use crate::handoff::OutgoingNotification;
use crate::watcher::{Priority, Watcher};
use crate::{Outbox, StateMachine};
use vumara_authority::TrainId;
use vumara_consensus::Micros;
use vumara_protocol::prefetch::{PREFETCH_DISTANCE, iter_prefetched};
use vumara_protocol::{DeviceClass, DeviceId, DeviceRoster};

/// An [`OutgoingNotification`] without its connection.
struct SelectedNotification {
    device: DeviceId,
    height: u64,
    is_urgent: bool,
    occupied_segment: Option<u32>,
}

#[derive(Default)]
pub(super) struct Notifier {
    pacer: Pacer,
    selected: Vec<SelectedNotification>,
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

    /// Selects the new and the deferred notifications that are due, for [`Self::send_notifications`].
    pub(super) fn select_notifications(&mut self, now: Micros, state: &mut StateMachine) {
        let (roster, height) = (state.chain().current().roster, state.last_batch().height);
        let mut has_watcher = false;
        state.call_watcher(|watcher| {
            self.select_outdated_devices(now, roster, height, watcher);
            has_watcher = true;
        });
        if !has_watcher {
            // Nothing else would end their deadlines.
            while self.pacer.pop_due(now).is_some() {}
        }
    }

    fn select_outdated_devices(
        &mut self,
        now: Micros,
        roster: DeviceRoster,
        height: u64,
        watcher: &mut Watcher,
    ) {
        self.pacer.grow_to(roster.device_count());
        let mut select = |device, is_urgent, occupied_segment| {
            self.selected.push(SelectedNotification {
                device,
                height,
                is_urgent,
                occupied_segment,
            })
        };
        let occupations = watcher.watches.take_occupations();
        let find_device = |train: TrainId| roster.get_device_id(DeviceClass::Train(train.0));
        for (index, occupation) in occupations.iter().enumerate() {
            let later = occupations.get(index + PREFETCH_DISTANCE);
            (later.and_then(|it| find_device(it.train)))
                .inspect(|&it| self.pacer.prefetch_bucket(it));
            if let Some(device) = find_device(occupation.train) {
                match self.pacer.try_take_token(now, device, Priority::Urgent) {
                    Ok(()) => select(device, true, Some(occupation.segment.0)),
                    Err(_) => (watcher.watches).outdate_train(occupation.train, Priority::Urgent),
                }
            }
        }
        let mut devices = watcher.take_outdated_devices(&roster);
        devices.extend(std::iter::from_fn(|| self.pacer.pop_due(now)));
        devices.sort_unstable_by_key(|&(device, priority)| {
            u64::from(device.0) << 8 | u64::from(!(priority as u8))
        });
        devices.dedup_by_key(|(device, _)| *device);
        let find_train = |device| match roster.classify_device(device) {
            Some(DeviceClass::Train(train)) => Some(TrainId(train)),
            _ => None,
        };
        for (index, &(device, priority)) in devices.iter().enumerate() {
            if let Some(&(later, _)) = devices.get(index + PREFETCH_DISTANCE) {
                self.pacer.prefetch_bucket(later);
                find_train(later).inspect(|&train| watcher.watches.prefetch_watch(train));
            }
            let train = find_train(device);
            // The train may have requested again meanwhile.
            if train.is_some_and(|train| !watcher.watches.is_pending(train)) {
                continue;
            }
            if !self.pacer.take_token(now, device, priority) {
                self.deferred_count += 1;
                continue;
            }
            train.inspect(|&train| watcher.watches.mark_notified(train));
            select(
                device,
                priority != Priority::Refresh || train.is_some(),
                None,
            );
        }
    }

    /// Moves the selected notifications to `outboxes`, or discards them.
    pub(super) fn send_notifications(&mut self, routes: &Routes, outboxes: Option<&mut [Outbox]>) {
        if let Some(outboxes) = outboxes {
            let prefetch =
                |selected: &SelectedNotification| routes.prefetch_listener(selected.device);
            for selected in iter_prefetched(self.selected.iter(), prefetch) {
                for connection in routes.iter_listeners(selected.device) {
                    let outbox = &mut outboxes[connection.thread_index()];
                    outbox.notifications.push(OutgoingNotification {
                        connection,
                        height: selected.height,
                        is_urgent: selected.is_urgent,
                        occupied_segment: selected.occupied_segment,
                        device: selected.device,
                    });
                }
            }
        }
        self.selected.clear();
    }
}
