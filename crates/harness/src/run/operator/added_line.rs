//! `change_layout`: adds a line and a train, and splits a block while that train waits before it.
//!
//! The load generator's trains keep their routes, so the operator drives the added devices itself.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result};
use vumara_authority::{BlockId, Layout, Request, SegmentId, SensorState};
use vumara_client::{
    Client, DeviceHandle, Event, GroupId, SensorHandle, TrainHandle, Transport, read_monotonic_us,
};
use vumara_history::Recorder;
use vumara_layout::{BlockDefinition, LayoutChange};
use vumara_protocol::{DeviceClass, ReplicaMask};

use super::commands::Commands;

const LINE_BLOCK_COUNT: u32 = 5;
const SPLIT_INDEX: usize = 2;
const BLOCK_LENGTH_M: u32 = 800;
const STEP_US: u64 = 10_000;

/// Returns how many changed blocks the train has entered.
pub fn change_layout(commands: &Commands, history_directory: &Path) -> Result<u64> {
    let config = commands.load_config()?;
    let (layout, number) = (config.load_layout()?, config.number() + 1);
    let define_block = |name: String, length_m, link| BlockDefinition {
        name: format!("added-{number}-{name}"),
        length_m,
        links: vec![link],
        labels: Default::default(),
    };
    let get_position_dm = |offset_m: u32| [10 * offset_m as i32, -1_000 * number as i32];
    let first_boundary = layout.boundary_count();
    let addition = LayoutChange {
        added_boundaries_dm: (0..=LINE_BLOCK_COUNT)
            .map(|index| get_position_dm(index * BLOCK_LENGTH_M))
            .collect(),
        added_blocks: ((0..LINE_BLOCK_COUNT).zip(first_boundary..))
            .map(|(index, from)| define_block(index.to_string(), BLOCK_LENGTH_M, (from, from + 1)))
            .collect(),
        ..LayoutChange::default()
    };
    apply_layout_change(commands, &layout, &addition, &["--add-trains", "1"])?;

    let first_block = BlockId(layout.block_count());
    let mut line = Line::start(commands, first_block, history_directory)?;
    let (layout, split_block) = (
        commands.load_config()?.load_layout()?,
        BlockId(first_block.0 + SPLIT_INDEX as u32),
    );
    let closure_id = (2_000_000 + number).to_string();
    commands.dispatch(&["close", layout.block_name(split_block), "--id", &closure_id])?;
    line.run_to(commands, SPLIT_INDEX - 1)?;

    let (from, to) = layout
        .block_links(split_block)
        .next()
        .context("a block has a link")?;
    let (middle, half_m) = (layout.boundary_count(), BLOCK_LENGTH_M / 2);
    let split = LayoutChange {
        retired_blocks: [split_block].into(),
        added_boundaries_dm: vec![get_position_dm(
            SPLIT_INDEX as u32 * BLOCK_LENGTH_M + half_m,
        )],
        added_blocks: [("a", (from, middle)), ("b", (middle, to))]
            .map(|(suffix, link)| define_block(format!("{SPLIT_INDEX}{suffix}"), half_m, link))
            .into(),
        ..LayoutChange::default()
    };
    apply_layout_change(commands, &layout, &split, &[])?;
    line.load_path(commands, first_block)?;
    commands.dispatch(&["lift", &closure_id])?;
    line.run_to(commands, line.path.len() - 1)?;
    line.recorder.finish(read_monotonic_us())?;
    Ok(line.position as u64)
}

fn apply_layout_change(
    commands: &Commands,
    layout: &Layout,
    change: &LayoutChange,
    options: &[&str],
) -> Result<()> {
    let name = "next-layout.bin";
    std::fs::write(
        commands.directory.0.join(name),
        layout.apply_changes([change])?.to_bytes(),
    )?;
    commands.apply_change(&[&["--layout", name], options].concat())
}

/// The added train and sensors. They keep their sessions across the split.
struct Line {
    client: Client,
    transport: Transport,
    group: GroupId,
    train: TrainHandle,
    sensors: BTreeMap<BlockId, SensorHandle>,
    path: Vec<(SegmentId, BlockId)>,
    /// The index in `path` of the block that the train stands on.
    position: usize,
    recorder: Recorder,
}

impl Line {
    fn start(commands: &Commands, first_block: BlockId, history_directory: &Path) -> Result<Self> {
        let config = commands.load_config()?;
        let mut client = Client::new(
            config.to_cluster(),
            &config.parameters,
            &config.layout_digest.0,
            rand::random(),
        );
        let group = client.add_group(ReplicaMask::ALL);
        let keys =
            commands.derive_keys(&config, DeviceClass::Train(config.roster.train_count - 1))?;
        let mut line = Self {
            train: client.add_train(group, keys)?,
            client,
            transport: Transport::new(config.get_device_addresses())?,
            group,
            sensors: BTreeMap::new(),
            path: Vec::new(),
            position: 0,
            recorder: Recorder::create(history_directory, &format!("added-{}", config.number()))?,
        };
        line.load_path(commands, first_block)?;
        Ok(line)
    }

    /// Takes the line from the newest layout, and adds the sensors that it lacks.
    fn load_path(&mut self, commands: &Commands, first_block: BlockId) -> Result<()> {
        let config = commands.load_config()?;
        commands.wait_until("the added devices have the newest link", || {
            self.run_client()?;
            Ok(self.client.get_cluster().configuration_number == config.number())
        })?;
        let layout = config.load_layout()?;
        let first_segment = layout.block_segments(first_block).next();
        self.path =
            std::iter::successors(first_segment, |&segment| layout.successors(segment).next())
                .map(|segment| (segment, layout.segment_block(segment)))
                .collect();
        for &(_, block) in &self.path {
            if !self.sensors.contains_key(&block) {
                let keys = commands.derive_keys(&config, DeviceClass::Sensor(block.0))?;
                self.sensors
                    .insert(block, self.client.add_sensor(self.group, keys)?);
            }
        }
        Ok(())
    }

    /// Moves the train to `last_position`. Every input is answered when it returns.
    fn run_to(&mut self, commands: &Commands, last_position: usize) -> Result<()> {
        commands.wait_until(
            &format!("the added train reaches block_index={last_position}"),
            || {
                self.run_client()?;
                let sensors = self.sensors.values().copied().map(DeviceHandle::Sensor);
                let mut devices = sensors.chain([DeviceHandle::Train(self.train)]);
                if devices.any(|device| self.client.has_outstanding_input(device)) {
                    return Ok(false);
                } else if self.position == last_position {
                    return Ok(true);
                }
                self.send_inputs()?;
                Ok(false)
            },
        )
    }

    /// Enters the next block if that is permitted, and sends every report and a request.
    fn send_inputs(&mut self) -> Result<()> {
        let (now, client) = (read_monotonic_us(), &mut self.client);
        let occupied = [self.path[self.position].0];
        self.position += usize::from(
            client
                .get_permitted_blocks(now, self.train, &occupied)
                .len()
                > 1,
        );
        for (index, (_, block)) in self.path.iter().enumerate() {
            let is_occupied = index == self.position;
            let state = [SensorState::Clear, SensorState::Occupied][usize::from(is_occupied)];
            client.report_state(now, self.sensors[block], state);
        }
        let mut path: Vec<_> = self.path[self.position..]
            .iter()
            .map(|step| step.0)
            .collect();
        let reply = client.get_train_reply(self.train);
        let request = if reply.is_some_and(|reply| !reply.authority.is_empty()) {
            let marks = u64::MAX;
            Request::Move { path, marks }
        } else {
            path.truncate(1);
            Request::Register { path }
        };
        client.send_request(now, self.train, &request)?;
        self.record_events();
        Ok(())
    }

    fn run_client(&mut self) -> Result<()> {
        let deadline = read_monotonic_us() + STEP_US;
        while read_monotonic_us() < deadline {
            self.transport.run_once(&mut self.client, deadline)?;
            self.record_events();
        }
        Ok(())
    }

    fn record_events(&mut self) {
        let now = read_monotonic_us();
        while let Some(event) = self.client.poll_event() {
            match event {
                Event::Sent { input, .. } => self.recorder.record_input(&input, now, now),
                Event::Acknowledged {
                    input,
                    acknowledgement,
                    ..
                } => (self.recorder).record_acknowledgement(&input, &acknowledgement, now),
                Event::Answered { certificate, .. } => {
                    self.recorder.record_certificate(&certificate, now)
                }
                _ => {}
            }
        }
    }
}
