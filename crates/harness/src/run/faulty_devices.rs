//! `faulty_devices`: connects the adversary's trains to the cluster of this run.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use vumara_adversary::{DeviceFault, FaultSwitch, FaultyDevice};
use vumara_config::{ClusterConfig, ProvisioningKeys};
use vumara_protocol::frame::ReplicaFrame;
use vumara_protocol::{Challenge, DeviceId, REPLICA_COUNT, ReplicaId};

const STEP_INTERVAL: Duration = Duration::from_millis(10);
const CONNECT_TIMEOUT: Duration = Duration::from_millis(5);
/// Further devices share connection sets, which keeps the harness within 1,024 open files.
const MAX_CONNECTION_SET_COUNT: usize = 105;
/// Nothing more is generated for a connection with this many unsent bytes.
const MAX_OUTPUT_BYTES: usize = 1 << 20;

struct Connection {
    stream: TcpStream,
    /// `None` until the replica's first frame has arrived.
    challenge: Option<Challenge>,
    step: u32,
    output: Vec<u8>,
}

/// Devices with the same fault, and their connections by replica index.
struct ConnectionSet {
    fault: DeviceFault,
    devices: Vec<FaultyDevice>,
    connections: [Option<Connection>; REPLICA_COUNT],
}

impl Connection {
    fn open(address: SocketAddr) -> io::Result<Self> {
        let stream = TcpStream::connect_timeout(&address, CONNECT_TIMEOUT)?;
        stream.set_nodelay(true)?;
        stream.set_nonblocking(true)?;
        Ok(Self {
            stream,
            challenge: None,
            step: 0,
            output: Vec::new(),
        })
    }

    /// Reads the challenge, and discards everything else.
    fn receive_frames(&mut self, buffer: &mut [u8]) -> io::Result<()> {
        let length = match self.stream.read(buffer) {
            Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(()),
            result => result?,
        };
        if self.challenge.is_none() {
            let Ok(Some(ReplicaFrame::Hello(hello))) = ReplicaFrame::parse(&mut &buffer[..length])
            else {
                return Err(io::ErrorKind::InvalidData.into());
            };
            self.challenge = Some(hello.challenge);
        }
        Ok(())
    }

    /// Returns whether the socket took any bytes.
    fn send_output(&mut self) -> io::Result<bool> {
        if self.output.is_empty() {
            return Ok(false);
        }
        match self.stream.write(&self.output) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(false),
            result => Ok(self.output.drain(..result?).len() > 0),
        }
    }
}

impl ConnectionSet {
    /// Returns whether anything was sent. An error closes the connection.
    fn run_step(
        &mut self,
        (replica, address): (ReplicaId, SocketAddr),
        step: u32,
        buffer: &mut [u8],
    ) -> io::Result<bool> {
        let entry = &mut self.connections[replica.index()];
        let mut connection = entry.take().map_or_else(|| Connection::open(address), Ok)?;
        if connection.challenge.is_none() || self.fault != DeviceFault::SlowReader {
            connection.receive_frames(buffer)?;
        }
        if let Some(challenge) = connection.challenge
            && connection.output.len() < MAX_OUTPUT_BYTES
        {
            // A device first opens its session on each connection, unless it only gets disconnected.
            let is_opening = connection.step < FaultyDevice::OPENING_STEP_COUNT
                && self.fault != DeviceFault::Malformed;
            let step = if is_opening { connection.step } else { step };
            connection.step += 1;
            for device in &mut self.devices {
                device.write_frames(step, replica, challenge, &mut connection.output);
            }
        }
        let has_sent = connection.send_output()?;
        *entry = Some(connection);
        Ok(has_sent)
    }
}

/// Starts a thread that runs the trains with `device_ids` while `switch` is active, and that ends
/// when `switch` is dropped. Each write to a socket is one effect.
pub fn start_faulty_devices(
    cluster: &ClusterConfig,
    keys: &ProvisioningKeys,
    device_ids: Range<u32>,
    variant: Option<DeviceFault>,
    seed: u64,
    switch: &Arc<FaultSwitch>,
) -> Result<()> {
    let set_count = device_ids.len().min(MAX_CONNECTION_SET_COUNT);
    let create_set = |index: usize| {
        let fault = variant.unwrap_or(DeviceFault::VARIANTS[index % DeviceFault::VARIANTS.len()].1);
        let devices = (device_ids.clone().skip(index).step_by(set_count)).map(|id| {
            FaultyDevice::new(
                keys.derive_keys(DeviceId(id), 0),
                &cluster.layout_digest.0,
                fault,
                seed,
            )
        });
        ConnectionSet {
            fault,
            devices: devices.collect(),
            connections: Default::default(),
        }
    };
    let sets = (0..set_count).map(create_set).collect();
    let (addresses, switch) = (cluster.get_device_addresses(), Arc::downgrade(switch));
    thread::Builder::new()
        .name("faulty-devices".into())
        .spawn(move || run_devices(sets, addresses, &switch))?;
    Ok(())
}

fn run_devices(
    mut sets: Vec<ConnectionSet>,
    addresses: [SocketAddr; REPLICA_COUNT],
    switch: &Weak<FaultSwitch>,
) {
    let mut buffer = vec![0; 256 << 10];
    for step in FaultyDevice::OPENING_STEP_COUNT.. {
        let start = Instant::now();
        for set in &mut sets {
            let Some(switch) = switch.upgrade() else {
                return;
            };
            if !switch.is_active() {
                set.connections = Default::default();
                continue;
            }
            for target in ReplicaId::all().zip(addresses) {
                let has_sent = set.run_step(target, step, &mut buffer).unwrap_or(false);
                switch.record_effects(has_sent.into());
            }
        }
        thread::sleep(STEP_INTERVAL.saturating_sub(start.elapsed()));
    }
}
