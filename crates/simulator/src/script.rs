//! A workload that a test directs call by call, in place of the random one. Its trains stand still.

use crate::Simulation;
use crate::dispatchers::RandomDispatcher;
use crate::railway::TRAIN_COUNT;
use std::collections::VecDeque;
use vumara_authority::Command;
use vumara_protocol::DeviceClass;

#[derive(Default)]
pub(crate) struct Script {
    /// By train, the last position that it asks for. Without one it asks only for its own.
    pub(crate) destinations: [Option<u32>; TRAIN_COUNT as usize],
    /// What the first dispatcher has yet to send.
    commands: VecDeque<Command>,
    /// Whether it repeats them for ever.
    is_cyclic: bool,
}

impl Script {
    pub(crate) fn take_command(&mut self) -> Option<Command> {
        let command = self.commands.pop_front()?;
        (self.commands).extend(self.is_cyclic.then(|| command.clone()));
        Some(command)
    }
}

impl Simulation {
    /// Replaces the random workload. Trains 0, 1 and 2 stand at positions 1, 4 and 6 of the line.
    #[must_use]
    pub fn with_script(mut self) -> Self {
        self.fleet.script = Some(Script::default());
        self
    }

    /// Replaces the random workload of a running simulation, and undoes the random dispatcher's commands.
    pub(crate) fn begin_script(&mut self) {
        self.fleet.script = Some(Script {
            commands: RandomDispatcher::iter_undoing_commands().collect(),
            // Rule 24 can refuse a lift without a serial for a few seconds.
            is_cyclic: true,
            ..Script::default()
        });
    }

    fn get_script(&mut self) -> &mut Script {
        (self.fleet.script.as_mut()).expect("`with_script` must be called first")
    }

    /// Has `train` ask for the line through `position`, at once and then periodically.
    pub fn set_destination(&mut self, train: u32, position: u32) {
        self.get_script().destinations[train as usize] = Some(position);
        (self.fleet).wake_device(DeviceClass::Train(train), self.world.now);
    }

    /// Has `train` ask for the leg with index `leg`, of 3, at `position`, which must have switches.
    pub fn select_leg(&mut self, train: u32, position: u32, leg: u8) {
        self.fleet.railway.legs[train as usize][position as usize] = leg;
    }

    /// Has the first dispatcher send `command` as soon as its previous one is answered.
    pub fn send_command(&mut self, command: Command) {
        self.get_script().commands.push_back(command);
        (self.fleet).wake_device(DeviceClass::Dispatcher(0), self.world.now);
    }

    /// Puts something other than a train on `position`, or clears it. The sensor reports at once.
    pub fn set_obstacle(&mut self, position: Option<u32>) {
        let previous = std::mem::replace(&mut self.fleet.railway.obstacle, position);
        self.fleet.switches.set_obstacle(self.world.now, position);
        for position in previous.into_iter().chain(position) {
            self.fleet.wake_sensor(position, self.world.now);
        }
    }

    /// The positions on which the client of `train` permits it to move now, from its own forward.
    pub fn list_permitted_positions(&self, train: u32) -> Vec<u32> {
        let positions = self.fleet.iter_permitted_positions(train, self.world.now);
        positions.map(|(position, _)| position).collect()
    }
}
