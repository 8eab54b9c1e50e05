//! What happens when an input is sent or certified: history, waits, and permission to move.

use smallvec::SmallVec;
use vumara_authority::{CommandReply, Encoding};
use vumara_client::{
    ConnectionId, DeviceHandle, DispatcherHandle, Endpoint, Event, Micros, SensorHandle, Ticket,
    TrainHandle, read_monotonic_us,
};
use vumara_layout::AreaId;
use vumara_link_model::LinkId;
use vumara_protocol::prefetch::prefetch_item;
use vumara_protocol::{Answer, DeviceId, InputKind, Outcome, REPLICA_COUNT};

use super::{Clients, Fleet};
use crate::CatchUp;
use crate::links::DeviceLinks;
use crate::network::Application;

impl Application for Fleet {
    fn client(&self) -> &dyn Endpoint {
        self.client.get_endpoint()
    }

    fn client_mut(&mut self) -> &mut dyn Endpoint {
        self.client.get_endpoint_mut()
    }

    fn links(&self) -> &DeviceLinks {
        &self.links
    }

    fn links_mut(&mut self) -> &mut DeviceLinks {
        &mut self.links
    }

    #[inline]
    fn find_link(&self, connection: ConnectionId) -> Option<LinkId> {
        let (area, connection) = self.client.split_connection(connection);
        self.links.find_link(area, connection.group)
    }

    fn get_area(&self, connection: ConnectionId) -> AreaId {
        self.client.split_connection(connection).0
    }

    /// The trains' groups were added first, except those of radios in one cluster.
    fn carries_trains(&self, connection: ConnectionId) -> bool {
        (self.client.split_connection(connection).1.group.0 as usize) < self.train_group_areas.len()
    }

    /// Sensors and dispatchers are in the area that they address.
    fn find_local_area(&self, connection: ConnectionId) -> Option<AreaId> {
        let (area, connection) = self.client.split_connection(connection);
        (self.train_group_areas.get(connection.group.0 as usize)).map_or(Some(area), |it| *it)
    }

    /// The clock is read after the answers were verified and before the inputs are written.
    fn process_events(&mut self) {
        // Acknowledgements come in random order of memory. This loop overlaps their cache misses.
        (self.client)
            .visit_acknowledged_sensors(|sensor| prefetch_item(&self.sensors, sensor.0 as usize));
        if let Clients::Cluster(client) = &self.client {
            let trains = client.iter_events().filter_map(|event| match event {
                Event::Answered {
                    device: DeviceHandle::Train(train),
                    ..
                } => Some(*train),
                _ => None,
            });
            self.prefetch_trains(SmallVec::<[_; 64]>::from_iter(trains).iter().copied());
        }
        let mut clock = None;
        while let Some((area, event)) = self.client.poll_event() {
            self.handle_event(*clock.get_or_insert_with(read_monotonic_us), area, event);
        }
    }
}

impl Fleet {
    #[inline]
    fn handle_event(&mut self, now: Micros, area: AreaId, event: Event) {
        match event {
            Event::Sent {
                device,
                ticket,
                input,
            } => {
                let scheduled_us = match device {
                    DeviceHandle::Sensor(handle) => self.sensors[handle.0 as usize]
                        .pending
                        .get_scheduled_time(ticket),
                    DeviceHandle::Train(handle) => self.trains[handle.0 as usize]
                        .pending
                        .get_scheduled_time(ticket),
                    DeviceHandle::Dispatcher(handle) => {
                        self.pending_commands[handle.0 as usize].get_scheduled_time(ticket)
                    }
                    DeviceHandle::Controller(handle) => {
                        let index = self.controllers.get_index(area, handle);
                        self.controllers.find_scheduled_time(index, ticket)
                    }
                };
                if scheduled_us.is_none() && self.reports.measured_us.contains(&now) {
                    match (input.header.kind, device) {
                        (InputKind::Request, DeviceHandle::Train(_)) => {
                            self.result.repeated_request_count += 1
                        }
                        (InputKind::Request | InputKind::Report, _) => {
                            self.result.repeated_report_count += 1
                        }
                        _ => {}
                    }
                }
                if let Some((recorder, _)) = self.histories.get_mut(area.index()) {
                    recorder.record_input(&input, scheduled_us.unwrap_or(now), now);
                }
            }
            Event::Acknowledged {
                sensor,
                ticket,
                input,
                acknowledgement,
                ..
            } => {
                self.certified_count += 1;
                self.radios.record_trackside_answer();
                if let Some((recorder, _)) = self.histories.get_mut(area.index()) {
                    recorder.record_acknowledgement(&input, &acknowledgement, now);
                }
                if ticket == Ticket::OPEN {
                    let handle = DeviceHandle::Sensor(sensor);
                    self.handle_open(now, area, handle, input.device, acknowledgement.outcome);
                } else {
                    self.handle_acknowledgement(now, area, sensor, ticket);
                }
            }
            Event::Answered {
                device,
                ticket,
                certificate,
                is_superseded,
            } => {
                self.certified_count += 1;
                if let Some((recorder, _)) = self.histories.get_mut(area.index()) {
                    recorder.record_certificate(&certificate, now);
                }
                if let DeviceHandle::Controller(handle) = device {
                    self.radios.record_trackside_answer();
                    let index = self.controllers.get_index(area, handle);
                    let Answer {
                        device, outcome, ..
                    } = certificate.answer;
                    return self.handle_controller_answer(now, index, ticket, device, outcome);
                }
                if ticket == Ticket::OPEN {
                    self.handle_open(
                        now,
                        area,
                        device,
                        certificate.answer.device,
                        certificate.answer.outcome,
                    );
                }
                match device {
                    DeviceHandle::Train(train) => {
                        self.handle_train_answer(now, train, ticket, is_superseded)
                    }
                    DeviceHandle::Dispatcher(handle) if ticket != Ticket::OPEN => {
                        self.handle_dispatcher_answer(now, handle, ticket, &certificate.answer)
                    }
                    _ => {}
                }
            }
            Event::ReplicaCurrent {
                replica,
                connected_us,
            } if now >= self.result.start_us => {
                let catch_up = CatchUp {
                    connected_us,
                    current_us: now,
                };
                self.result.replicas[area.index() * REPLICA_COUNT + replica.index()]
                    .catch_ups
                    .push(catch_up);
            }
            Event::BlockOccupied { train, segment } => self.apply_occupation(now, train, segment),
            Event::ObservationRequested { sensor } => _ = self.send_report(now, sensor, now),
            Event::DetectionRequested { controller } => {
                self.send_switch_report(now, self.controllers.get_index(area, controller), now)
            }
            // The clock is read again, since a command must not begin after its lifetime.
            Event::SwitchCommandReady { controller } => self.begin_switch_command(
                read_monotonic_us(),
                self.controllers.get_index(area, controller),
            ),
            Event::ReplicaCurrent { .. } | Event::Reconfigured(_) => {}
            Event::Recovered { epoch } => self.handle_recovery(now, area, epoch),
        }
    }

    fn handle_open(
        &mut self,
        now: Micros,
        area: AreaId,
        handle: DeviceHandle,
        device: DeviceId,
        outcome: Outcome,
    ) {
        match (outcome, handle) {
            (Outcome::SessionOpened, DeviceHandle::Sensor(_)) => self.opened_count += 1,
            (Outcome::SessionOpened, DeviceHandle::Train(train)) => {
                let area_count = &mut self.trains[train.0 as usize].opened_area_count;
                *area_count += 1;
                self.opened_count += usize::from(*area_count == self.setup.clusters.len());
            }
            // The generator holds the master secrets, so a start reissues revoked keys.
            (Outcome::KeysRevoked, _) => {
                (self.client).reissue_keys(now, &self.setup, area, handle, device)
            }
            _ => {}
        }
    }

    #[inline]
    fn handle_acknowledgement(
        &mut self,
        now: Micros,
        area: AreaId,
        handle: SensorHandle,
        ticket: Ticket,
    ) {
        let sensor = &mut self.sensors[handle.0 as usize];
        if let Clients::Network(areas) = &mut self.client {
            let scheduled_us = sensor.pending.get_scheduled_times(ticket);
            areas.waits.record_reports(now, area, scheduled_us, true);
        }
        self.reports.end_waits(now, &mut sensor.pending, ticket);
        if !std::mem::replace(&mut sensor.is_acknowledged, true) {
            self.ready_sensor_count += 1;
            self.undetected_block_count -= usize::from(sensor.is_initially_occupied);
        }
        if sensor.has_pending_change {
            let changes = (self.pending_changes.get_mut(&handle)).expect("the sensor has an entry");
            let count = changes.partition_point(|change| change.0 <= ticket);
            for (_, scheduled_us) in changes.drain(..count) {
                self.changed_reports.record_wait(scheduled_us, now, true);
            }
            if changes.is_empty() {
                sensor.has_pending_change = false;
                self.pending_changes.remove(&handle);
            }
        }
    }

    fn handle_train_answer(
        &mut self,
        now: Micros,
        handle: TrainHandle,
        ticket: Ticket,
        is_superseded: bool,
    ) {
        let train = &mut self.trains[handle.0 as usize];
        let is_measured = (train.pending.get_scheduled_time(ticket))
            .is_some_and(|scheduled_us| self.requests.measured_us.contains(&scheduled_us));
        let was_yielding = self.railway.is_yielding(train.index);
        // A superseded answer may shrink the permission too.
        self.apply_permission(now, handle);
        let has_radio = self.radios.find_class(handle).is_some();
        match has_radio {
            true => self.handle_radio_answer(now, handle, ticket),
            false => {
                self.requests
                    .end_waits(now, &mut self.trains[handle.0 as usize].pending, ticket)
            }
        }
        let train = &mut self.trains[handle.0 as usize];
        let Some(reply) = self
            .client
            .get_train_reply(handle)
            .filter(|_| !is_superseded)
        else {
            return;
        };
        // A removed train cannot register, and must not keep the others from starting.
        if !train.is_ready && (!reply.authority.is_empty() || reply.is_removed) {
            train.is_ready = true;
            match has_radio {
                true => self.radios.record_registration(handle),
                false => self.ready_train_count += 1,
            }
        }
        // Unless the train gives blocks back, another front block means an extension.
        let last_held_block = (reply.authority.last()).and_then(|it| self.find_block(it.segment));
        let train = &mut self.trains[handle.0 as usize];
        let previous_block = std::mem::replace(&mut train.last_held_block, last_held_block);
        let is_extended =
            last_held_block.is_some() && last_held_block != previous_block && !was_yielding;
        self.result.extended_count += u64::from(is_measured && is_extended);
    }

    fn handle_dispatcher_answer(
        &mut self,
        now: Micros,
        handle: DispatcherHandle,
        ticket: Ticket,
        answer: &Answer,
    ) {
        (self.commands).end_waits(now, &mut self.pending_commands[handle.0 as usize], ticket);
        let reply = CommandReply::decode(&answer.decision).ok();
        if let Some(dispatcher) = self.dispatchers.iter_mut().find(|it| it.handle == handle) {
            dispatcher.script.handle_reply(answer.height, reply);
        } else if let Some(dispatcher) =
            (self.stop_sources.dispatchers.iter_mut()).find(|it| it.handle == handle)
        {
            dispatcher.script.handle_reply(reply);
        } else if let Some(incidents) = &mut self.incidents {
            incidents.script.handle_reply(now, reply);
        }
    }
}
