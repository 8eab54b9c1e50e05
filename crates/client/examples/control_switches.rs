//! Runs the controllers of a cluster with simulated switches, until it is interrupted.
//!
//! `cargo run -p vumara-client --example control_switches -- CLUSTER_DIRECTORY`
//!
//! The cluster must control switches. The program takes over the sessions of all its controllers, so
//! nothing else may run them. `vumara dispatch move-switch` or a train then causes a movement.

use std::collections::BTreeMap;
use std::error::Error;
use std::time::{Duration, Instant};

use vumara_authority::{BlockId, Layout, SwitchDetection, SwitchPosition};
use vumara_client::{ClientError, ControllerClient, ServiceConfig, SwitchDriver, SwitchState};
use vumara_config::{ClusterConfig, ClusterDirectory, read_device_keys};

const MOVEMENT_DURATION: Duration = Duration::from_secs(3);

/// Every switch starts in position 0. A real driver reads and writes the machines' contacts instead.
struct SimulatedSwitches<'a> {
    layout: &'a Layout,
    /// By block and switch: the last commanded position, and when the switch reaches it.
    movements: BTreeMap<(BlockId, u16), (u16, Instant)>,
}

impl SwitchDriver for SimulatedSwitches<'_> {
    fn read_switches(&mut self, block: BlockId) -> SwitchState {
        let detect_switch = |switch_index| match self.movements.get(&(block, switch_index)) {
            None => SwitchDetection::Position(0),
            Some(&(_, end)) if Instant::now() < end => SwitchDetection::Undetected,
            Some(&(position_index, _)) => SwitchDetection::Position(position_index),
        };
        let switch_count = self.layout.block_switches(block).len() as u16;
        let detections = Vec::from_iter((0..switch_count).map(detect_switch));
        SwitchState {
            is_moving: detections.contains(&SwitchDetection::Undetected),
            detections,
        }
    }

    fn move_switches(&mut self, block: BlockId, positions: &[SwitchPosition]) {
        let detections = self.read_switches(block).detections;
        for &SwitchPosition {
            switch_index,
            position_index,
        } in positions
        {
            if detections[usize::from(switch_index)] != SwitchDetection::Position(position_index) {
                let switch = &self.layout.block_switches(block)[usize::from(switch_index)];
                let position_name = &switch.positions[usize::from(position_index)];
                println!(
                    "{}: moving {} to {position_name}",
                    self.layout.block_name(block),
                    switch.name
                );
                let end = Instant::now() + MOVEMENT_DURATION;
                self.movements
                    .insert((block, switch_index), (position_index, end));
            }
        }
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let path = std::env::args_os().nth(1);
    let directory = ClusterDirectory(
        path.ok_or("usage: control_switches CLUSTER_DIRECTORY")?
            .into(),
    );
    let cluster = ClusterConfig::load(&directory.get_cluster_file())?;
    let keys = read_device_keys(&directory.get_controller_key_file(), cluster.cluster_id)?;
    let mut controllers = ControllerClient::new(&ServiceConfig::from(&cluster), keys)?;
    let layout = cluster.load_layout()?;
    let mut switches = SimulatedSwitches {
        layout: &layout,
        movements: BTreeMap::new(),
    };
    loop {
        match controllers.run_for(Duration::from_secs(1), &mut switches) {
            Ok(()) => {}
            Err(error @ ClientError::Io(_)) => return Err(error.into()),
            // The other blocks' controllers continue.
            Err(error) => eprintln!("warning: {error}"),
        }
    }
}
