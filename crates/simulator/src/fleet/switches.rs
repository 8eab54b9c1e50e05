//! The switch controllers of the client processes, and the switches' part of the workload.

use super::Fleet;
use crate::railway::TRAIN_COUNT;
use crate::switches::Controller;
use crate::world::World;
use crate::{CLIENT_COUNT, Micros, Simulation};
use vumara_authority::BlockId;
use vumara_client::Event;
use vumara_protocol::DeviceClass;

/// A block's controller and its sensor are in different processes.
fn get_client_index(position: u32) -> usize {
    (position as usize + 1) % CLIENT_COUNT
}

/// Checks the wait of a report that the controller of `block` issued at `issued_at`.
fn check_wait(client_index: usize, block: BlockId, issued_at: Micros, world: &mut World) {
    if !world.operator.is_retired(DeviceClass::Sensor(block.0))
        && let Some(id) = world.operator.controllers.find_controller(block)
    {
        world.check_wait(client_index, issued_at, DeviceClass::Dispatcher(id.0));
    }
}

impl Fleet {
    /// Gives each position of a client the controller of its present block, once the client knows that.
    fn add_controllers(&mut self, client_index: usize, world: &World) {
        let process = &mut self.clients[client_index];
        let positions = self.switches.iter_positions();
        for position in positions.filter(|it| get_client_index(*it) == client_index) {
            let (block, roster) = (
                self.railway.get_block(position),
                process.client.get_cluster().roster,
            );
            if process.controllers.iter().all(|it| it.block != block)
                && let Some(id) = world.operator.controllers.find_controller(block)
                && let Some(id) = roster.get_device_id(DeviceClass::Dispatcher(id.0))
            {
                let keys = world.deployment.derive_keys(id);
                let handle = process.client.add_controller(process.group, keys);
                let handle = handle.expect("each device is added once");
                process.controllers.retain(|it| it.position != position);
                (process.controllers).push(Controller::new(world.now, position, block, handle));
            }
        }
    }

    pub(super) fn run_controllers(&mut self, client_index: usize, world: &mut World) {
        self.add_controllers(client_index, world);
        let process = &mut self.clients[client_index];
        for controller in (process.controllers.iter_mut()).filter(|it| it.due_at <= world.now) {
            let (client, report) = (&mut process.client, &mut world.report);
            controller.run_application(world.now, client, &mut self.switches, report);
        }
    }

    pub(super) fn handle_controller_event(
        &mut self,
        client_index: usize,
        event: &Event,
        world: &mut World,
    ) {
        for controller in &mut self.clients[client_index].controllers {
            if let Some(issued_at) = controller.handle_event(world.now, event, &mut self.switches) {
                check_wait(client_index, controller.block, issued_at, world);
            }
        }
    }

    pub(super) fn check_controller_waits(&self, world: &mut World) {
        for (client_index, process) in self.clients.iter().enumerate() {
            for controller in &process.controllers {
                if let Some((_, issued_at)) = controller.waits.front() {
                    check_wait(client_index, controller.block, *issued_at, world);
                }
            }
        }
    }

    /// Compares what each train occupies and is permitted with the physical switches.
    pub(super) fn check_switches(&mut self, world: &mut World) {
        if self.switches.is_empty() {
            return;
        }
        let (now, report) = (world.now, &mut world.report);
        for train in 0..TRAIN_COUNT {
            let position = self.railway.get_train_position(train);
            (self.switches).check_standstill(now, train as usize, position, report);
            for held in self.get_permitted_blocks(train, now).to_vec() {
                let position = self.railway.get_segment_position(held.segment);
                let needed = self.railway.layout.segment_switch_positions(held.segment);
                (self.switches).check_permission(now, train as usize, position, needed, report);
            }
        }
    }

    /// Makes the client of the controller at `position` run at `now`, and returns both.
    fn wake_controller(
        &mut self,
        position: u32,
        now: Micros,
    ) -> Option<(&mut Controller, &mut vumara_client::Client)> {
        let process = &mut self.clients[get_client_index(position)];
        let controller = (process.controllers.iter_mut()).find(|it| it.position == position)?;
        (controller.due_at, process.deadline) = (now, now);
        Some((controller, &mut process.client))
    }
}

impl Simulation {
    /// Runs the staff, and sometimes restarts a controller or moves an obstacle. Call it periodically.
    pub(crate) fn run_switches(&mut self) {
        let (now, fleet) = (self.world.now, &mut self.fleet);
        if fleet.switches.is_empty() {
            return;
        }
        fleet.switches.run_staff(now);
        if let Some(position) = fleet.switches.draw_failing_position(100)
            && let Some((controller, client)) = fleet.wake_controller(position, now)
        {
            controller.restart(now, client, &mut self.world.report);
        }
        if let Some(position) = fleet.switches.draw_failing_position(250) {
            let position = fleet.railway.obstacle.is_none().then_some(position);
            self.set_obstacle(position);
        }
    }

    /// Makes a switch at `position` lose its detection for `duration_us`. Its controller reports at once.
    pub fn fail_detection(&mut self, position: u32, duration_us: Micros) {
        (self.fleet.switches).fail_detection(self.world.now, position, duration_us);
        self.fleet.wake_controller(position, self.world.now);
    }
}
