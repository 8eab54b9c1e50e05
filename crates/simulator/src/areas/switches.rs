//! The switches of a network: their controllers in the gateways, their staff, and their checks.

use super::line::{AREA_BLOCK_COUNT, get_area, get_position};
use super::process::derive_keys;
use super::{CONSOLE_INDEX, FIRST_GATEWAY_INDEX, Railway, STEP_US, get_gateway_index};
use crate::switches::Controller;
use crate::{MILLISECOND, Micros};
use vumara_authority::BlockId;
use vumara_client::{DeviceHandle, Event};
use vumara_layout::AreaId;
use vumara_protocol::{DeviceClass, ReplicaMask};

/// The mean time between two restarts of a controller, if there are failures.
const RESTART_INTERVAL_US: Micros = 2_000 * MILLISECOND;
/// Covers an area's restart, a new session and a request.
const REPLY_DELAY_US: Micros = 2_000 * MILLISECOND;

/// A block's controller and its sensor have different processes, so that they can be in different epochs.
fn get_process_index(position: u32) -> usize {
    get_gateway_index(position + 1)
}

impl Railway {
    pub(super) fn add_controllers(&mut self) {
        for position in self.switches.iter_positions() {
            let (id, block) = (get_area(position), BlockId(position % AREA_BLOCK_COUNT));
            let area = &self.areas[id.index()];
            let controllers = &area.epochs[0].get_deployment().configuration.controllers;
            let identifier = (controllers.find_controller(block)).expect("the block has switches");
            let keys = derive_keys(area, DeviceClass::Dispatcher(identifier.0));
            let process = &mut self.processes[get_process_index(position)];
            let client = process.client.get_area_client_mut(id);
            let group = client.add_group(ReplicaMask::ALL);
            let handle = (client.add_controller(group, keys)).expect("each device is added once");
            (self.controllers).push(Controller::new(self.now, position, block, handle));
        }
    }

    pub(super) fn run_switches(&mut self) {
        if self.switches.is_empty() {
            return;
        }
        // A controller's check must know every answer that its client has.
        (FIRST_GATEWAY_INDEX..CONSOLE_INDEX).for_each(|index| self.handle_events(index));
        self.switches.run_staff(self.now);
        let restarting =
            (self.switches).draw_failing_position((RESTART_INTERVAL_US / STEP_US) as u32);
        for controller in &mut self.controllers {
            let position = controller.position;
            let process = &mut self.processes[get_process_index(position)];
            let client = process.client.get_area_client_mut(get_area(position));
            if restarting == Some(position) {
                controller.restart(self.now, client, &mut self.report);
            }
            if controller.due_at <= self.now {
                let _span = tracing::info_span!("", time_us = self.now).entered();
                controller.run_application(self.now, client, &mut self.switches, &mut self.report);
            }
        }
        self.send_work_command();
    }

    /// Has the idle dispatchers of the staff's area send its command.
    fn send_work_command(&mut self) {
        let position = self.switches.get_work_position();
        let (area, block) = (get_area(position), BlockId(position % AREA_BLOCK_COUNT));
        let Some((task_id, command)) = self.switches.create_work_command(block) else {
            return;
        };
        let console = &mut self.consoles[area.index()];
        let process = &mut self.processes[CONSOLE_INDEX];
        let client = process.client.get_area_client_mut(area);
        for handle in console.handles {
            if !client.has_pending_command(handle) {
                let ticket = client.send_command(self.now, handle, &command);
                let ticket = ticket.expect("no command is outstanding");
                console.work_tickets.push((handle, ticket, task_id));
                process.records[area.index()].add_wait(
                    self.now,
                    DeviceHandle::Dispatcher(handle),
                    ticket,
                );
            }
        }
    }

    pub(super) fn handle_controller_event(&mut self, index: usize, area: AreaId, event: &Event) {
        for controller_index in 0..self.controllers.len() {
            let controller = &mut self.controllers[controller_index];
            let (position, device) = (
                controller.position,
                DeviceHandle::Controller(controller.handle),
            );
            if (get_process_index(position), get_area(position)) == (index, area)
                && let Some(issued_at) =
                    controller.handle_event(self.now, event, &mut self.switches)
            {
                self.check_wait(index, area, device, issued_at);
            }
        }
    }

    pub(super) fn check_controller_waits(&mut self) {
        let waits = (self.controllers.iter())
            .filter_map(|it| Some((it.position, it.handle, it.waits.front()?.1)));
        for (position, handle, issued_at) in Vec::from_iter(waits) {
            let (index, area) = (get_process_index(position), get_area(position));
            self.check_wait(index, area, DeviceHandle::Controller(handle), issued_at);
        }
    }

    /// Compares what each train occupies and is permitted with the physical switches.
    pub(super) fn check_switches(&mut self) {
        if self.switches.is_empty() {
            return;
        }
        let (now, report) = (self.now, &mut self.report);
        for (index, train) in self.trains.iter().enumerate() {
            for position in &train.positions {
                (self.switches).check_standstill(now, index, *position, report);
            }
            for it in train.list_permitted_segments(now, &self.processes[index]) {
                let position = get_position(&self.network, it);
                let needed =
                    (self.network.area_layout(it.area)).segment_switch_positions(it.segment);
                (self.switches).check_permission(now, index, position, needed, report);
            }
        }
    }

    /// Repairs the switches, and has each standing train release the track ahead, since a train gets
    /// a new command for a jammed switch only by taking its block again.
    pub(super) fn repair_switches(&mut self) {
        if self.switches.is_empty() {
            return;
        }
        self.switches.end_failures(self.now);
        self.switches.keep_clamps(false);
        for train in &mut self.trains {
            train.intention.destination = train.get_front();
        }
        self.wait_until("the staff's work ends", |it| !it.switches.has_work());
        // An area that has just restarted may hold blocks for a train that has no reply of it yet.
        self.run_for(REPLY_DELAY_US);
        self.wait_until("each train holds one block", |it| {
            (it.trains.iter().zip(&it.processes)).all(|(train, process)| {
                let held = train.list_held_segments(process);
                held.len() == 1 && train.list_permitted_segments(it.now, process) == held
            })
        });
    }
}
